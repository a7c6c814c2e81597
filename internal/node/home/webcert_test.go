package home

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

var quiet = slog.New(slog.DiscardHandler)

// issue writes a certificate with a serial number and, unless the renewal is half done, its key.
func issue(t *testing.T, c WebCertificate, serial int64, withKey bool) {
	public, private, err := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	err = errors.Join(err, certErr, keyErr,
		os.WriteFile(c.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.Chtimes(c.CertFile, time.Time{}, time.Unix(serial, 0)))
	if withKey {
		err = errors.Join(err, os.WriteFile(c.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestARenewalIsServedWithoutARestartAndABadOneIsNot(t *testing.T) {
	dir := t.TempDir()
	c := WebCertificate{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	issue(t, c, 1, true)
	config, err := c.TLS("", quiet)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		serial  int64
		withKey bool
		served  int64
	}{{2, true, 2}, {3, false, 2}, {4, true, 4}} {
		issue(t, c, step.serial, step.withKey)
		if got, err := config.GetCertificate(nil); err != nil || got.Leaf.SerialNumber.Int64() != step.served {
			t.Errorf("%+v: served %v, %v", step, got.Leaf.SerialNumber, err)
		}
	}
}

func TestAMuddledConfigurationIsRefused(t *testing.T) {
	for _, c := range []WebCertificate{{CertFile: "a"}, {CertFile: "absent", KeyFile: "absent"}, {ACMEHost: "h", KeyFile: "k"}, {ACMEDirectory: "d"}} {
		if _, err := c.TLS("", quiet); protocol.CodeOf(err) != "bad_config" {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
