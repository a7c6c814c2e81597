package home

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/protocol"
)

// WebCertificate says where the certificate for browsers comes from: two files, or an ACME
// authority. With neither, the web port speaks plain HTTP, for loopback or for use behind a proxy.
// Browsers need one to reach the node from a public wallet. There is none by default, since only the operator can get one.
// Set it on any public node that has no proxy. Its gain was not measured; journal/bugs.md has the one trial of ACME.
type WebCertificate struct {
	// CertFile and KeyFile are PEM. They are read again when CertFile changes.
	CertFile string `json:"cert_file,omitempty"`
	KeyFile  string `json:"key_file,omitempty"`

	// ACMEHost is the name to get a certificate for, which accepts the authority's terms.
	// The authority checks it on port 443, so that must lead to the web port.
	ACMEHost string `json:"acme_host,omitempty"`
	// ACMEDirectory is the authority's URL, if it is not Let's Encrypt.
	ACMEDirectory string `json:"acme_directory,omitempty"`
}

// TLS returns the web port's configuration, or nil for plain HTTP. What ACME obtains is kept in cache.
func (c WebCertificate) TLS(cache string, log *slog.Logger) (*tls.Config, error) {
	switch {
	case c == WebCertificate{}:
		return nil, nil
	case c.ACMEHost != "" && c.CertFile == "" && c.KeyFile == "":
		return c.fromAuthority(cache, log), nil
	case c.ACMEHost == "" && c.CertFile != "" && c.KeyFile != "":
		files := &certificateFiles{WebCertificate: c, log: log}
		if err := files.reload(); err != nil {
			return nil, protocol.Errorf("bad_config", "the web certificate: %v", err)
		}
		return &tls.Config{GetCertificate: files.certificate}, nil
	}
	return nil, protocol.Errorf("bad_config", "web_certificate takes either cert_file and key_file, or acme_host")
}

func (c WebCertificate) fromAuthority(cache string, log *slog.Logger) *tls.Config {
	manager := &autocert.Manager{
		Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(c.ACMEHost),
		Cache:  autocert.DirCache(cache),
		Client: &acme.Client{DirectoryURL: c.ACMEDirectory, HTTPClient: &http.Client{Transport: new(orderFinder)}},
	}
	complaints := rate.Sometimes{Interval: time.Minute}
	return &tls.Config{
		NextProtos: []string{acme.ALPNProto},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificate, err := manager.GetCertificate(hello)
			if err != nil && hello.ServerName == c.ACMEHost {
				complaints.Do(func() { log.Warn("no web certificate from the ACME authority", "error", err) })
			}
			return certificate, err
		},
	}
}

// certificateFiles serves the last good pair, so that a renewal needs no restart and a bad one does no harm.
type certificateFiles struct {
	WebCertificate
	log *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	changed time.Time
	failing bool
}

func (f *certificateFiles) reload() error {
	info, err := os.Stat(f.CertFile)
	if err != nil || info.ModTime().Equal(f.changed) {
		return err
	}
	pair, err := tls.LoadX509KeyPair(f.CertFile, f.KeyFile)
	if err == nil {
		f.current, f.changed = &pair, info.ModTime()
	}
	return err
}

func (f *certificateFiles) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.reload()
	if err != nil && !f.failing {
		f.log.Warn("keeping the old web certificate", "error", err)
	}
	f.failing = err != nil
	return f.current, nil
}
