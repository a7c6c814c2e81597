// Package pin sets up TLS 1.3 that trusts a key named in the charter instead
// of a certificate authority.
//
// The certificate is only an envelope. The handshake proves that the other end
// holds the key inside it, so its names, dates and issuer are never looked at,
// and a device with a wrong clock still connects.
package pin

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"time"
)

// ErrWrongKey means that something other than the expected node answered.
var ErrWrongKey = errors.New("the other end does not hold the key that the charter names")

// Server returns the configuration of a listener that proves it holds key.
func Server(key ed25519.PrivateKey) (*tls.Config, error) {
	return serve(key, base(), &x509.Certificate{})
}

// Named is Server for other programs, which pin the whole certificate and must find a name in it. The
// same key always has the same certificate. They keep their connections, so the hybrid key exchange costs little.
func Named(key ed25519.PrivateKey, name string) (*tls.Config, error) {
	return serve(key, &tls.Config{MinVersion: tls.VersionTLS13}, &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}})
}

func serve(key ed25519.PrivateKey, config *tls.Config, template *x509.Certificate) (*tls.Config, error) {
	template.SerialNumber, template.NotBefore, template.NotAfter = big.NewInt(1), time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	return config, nil
}

// Client returns the configuration of a caller that accepts only key.
func Client(key ed25519.PublicKey) *tls.Config {
	config := base()
	config.InsecureSkipVerify = true // no authority is involved; the key is checked below
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !key.Equal(PeerKey(state)) {
			return ErrWrongKey
		}
		return nil
	}
	return config
}

// OnlyEd25519 is a VerifyPeerCertificate. It refuses other kinds of key before their
// signature is checked, which for some takes thirty times as long.
func OnlyEd25519(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 1 {
		if c, err := x509.ParseCertificate(certificates[0]); err == nil && c.PublicKeyAlgorithm == x509.Ed25519 {
			return nil
		}
	}
	return ErrWrongKey
}

// PeerKey returns the key that the other end holds, or nil.
func PeerKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

// base allows one curve, so the first guess is always right and a handshake is
// one round trip. Resuming saves no round trip, so session tickets would be wasted bytes.
func base() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}
}
