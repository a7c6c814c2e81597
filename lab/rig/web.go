package rig

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

// chainBytes is about the size of the chain that a public authority issues.
const chainBytes = 2000

// overTLS makes a node's entry say that its port for browsers speaks TLS, as it does in the field.
func overTLS(card *protocol.Node) { card.Web = strings.Replace(card.Web, "http:", "https:", 1) }

// certify gives every node a certificate for that port.
func (r *Rig) certify() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	example := []int{2, 999}
	template := &x509.Certificate{
		NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0),
		ExtraExtensions: []pkix.Extension{{Id: example, Value: make([]byte, chainBytes)}},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	file, err := filepath.Abs(filepath.Join(r.Dir, "web.pem"))
	if err != nil {
		return err
	}
	for _, node := range r.Nodes {
		node.Config.WebCertificate = home.WebCertificate{CertFile: file, KeyFile: file}
		if err := node.SaveConfig(); err != nil {
			return err
		}
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	return os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...), 0o600)
}
