// Package webcert keeps the certificate of a node's port for browsers fresh, and says when it cannot.
package webcert

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// lookEvery is how soon renewed files are noticed.
	lookEvery = 10 * time.Second
	// firstRetry doubles after each failure of the authority, up to longestRetry.
	firstRetry, longestRetry = time.Minute, time.Hour
	// longestWarning is how long before its end a certificate is overdue. One with a short life gets a quarter of that life.
	longestWarning = 21 * 24 * time.Hour
)

// A Keeper serves the last good certificate, so that a renewal needs no restart and a bad one does no harm.
// The nil Keeper is that of a port which speaks plain HTTP.
type Keeper struct {
	config home.WebCertificate
	dir    string        // for what the authority gives
	host   func() string // the name by which browsers call the node now, or "" if the committee has none for it
	log    *slog.Logger

	current   atomic.Pointer[tls.Certificate]
	challenge atomic.Pointer[tls.Certificate] // the answer that the authority is about to ask for
	badFiles  atomic.Bool                     // when they were last read
}

// Open checks a configuration, and loads the certificate that it has so far. It may have none, since only browsers need one.
func Open(c home.WebCertificate, dir string, host func() string, log *slog.Logger) (*Keeper, error) {
	k := &Keeper{config: c, dir: dir, host: host, log: log}
	switch {
	case c == home.WebCertificate{}:
		return nil, nil
	case c.ACMEHost != "" && c.CertFile == "" && c.KeyFile == "":
		if saved, err := tls.LoadX509KeyPair(k.savedFile(), k.savedFile()); err == nil { // otherwise Run gets one
			k.current.Store(&saved)
		}
		return k, nil
	case c.ACMEHost == "" && c.CertFile != "" && c.KeyFile != "":
		_ = k.readFiles() // Run reports the fault, and goes on reading them.
		return k, nil
	}
	return nil, protocol.Errorf("bad_config", "web_certificate takes either cert_file and key_file, or acme_host")
}

// Check refuses a configuration with which browsers could not reach a host.
func Check(c home.WebCertificate, host string) error {
	if _, err := netip.ParseAddr(c.ACMEHost); c.ACMEHost != "" && (err == nil || !strings.Contains(c.ACMEHost, ".")) {
		return protocol.Errorf("bad_config", "an ACME authority needs a public name such as mill.example.org, and %s is none", c.ACMEHost)
	} else if c.CertFile == "" {
		return nil
	}
	k, err := Open(c, "", func() string { return host }, nil)
	if err != nil {
		return err
	}
	return k.readFiles()
}

// faultOf says why browsers would refuse a certificate from the files, or is nil.
func (k *Keeper) faultOf(c *tls.Certificate) error {
	host := k.host()
	if err := c.Leaf.VerifyHostname(host); err != nil && host != "" {
		return protocol.Errorf("bad_config", "browsers would refuse %s: %v", k.config.CertFile, err)
	} else if time.Now().After(c.Leaf.NotAfter) {
		return protocol.Errorf("bad_config", "%s expired on %s; renew it", k.config.CertFile, c.Leaf.NotAfter.Format(time.DateOnly))
	}
	return nil
}

// readFiles serves what is in the files now, unless that would replace a good certificate with a faulty one.
func (k *Keeper) readFiles() (err error) {
	defer func() { k.badFiles.Store(err != nil) }()
	pair, err := tls.LoadX509KeyPair(k.config.CertFile, k.config.KeyFile)
	if err != nil {
		return protocol.Errorf("bad_config", "the web certificate: %v; give PEM files that the node's user can read", err)
	}
	current := k.current.Load()
	if err = k.faultOf(&pair); err == nil || current == nil || k.faultOf(current) != nil {
		k.current.Store(&pair)
	}
	return err
}

// TLS returns the port's configuration, or nil for plain HTTP.
func (k *Keeper) TLS() *tls.Config {
	if k == nil {
		return nil
	}
	config := &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate := k.current.Load()
		if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
			certificate = k.challenge.Load()
		}
		if certificate == nil {
			return nil, errors.New("no web certificate yet")
		}
		return certificate, nil
	}}
	if k.config.ACMEHost != "" {
		config.NextProtos = []string{acme.ALPNProto}
	}
	return config
}

// Health describes the certificate that is being served, or is nil for plain HTTP.
func (k *Keeper) Health() *api.WebCertificate {
	if k == nil {
		return nil
	}
	current, bad := k.current.Load(), k.badFiles.Load()
	if current == nil {
		return &api.WebCertificate{Overdue: true, BadFiles: bad}
	}
	left, life := lifeOf(current)
	return &api.WebCertificate{Expires: protocol.TimeOf(current.Leaf.NotAfter), Overdue: bad || left < min(life/4, longestWarning), BadFiles: bad}
}

func lifeOf(c *tls.Certificate) (left, whole time.Duration) {
	return time.Until(c.Leaf.NotAfter), c.Leaf.NotAfter.Sub(c.Leaf.NotBefore)
}

// Run keeps the certificate fresh until ctx ends. The port must be open already, since an authority calls it.
func (k *Keeper) Run(ctx context.Context) {
	var complained time.Time
	for retry := firstRetry; k != nil && ctx.Err() == nil; {
		wait, err := lookEvery, k.refresh(ctx)
		if err != nil && k.config.ACMEHost != "" {
			wait, retry = retry, min(2*retry, longestRetry)
		} else {
			retry = firstRetry
		}
		if err != nil && ctx.Err() == nil && (wait > lookEvery || time.Since(complained) >= longestRetry) {
			k.log.Warn("cannot renew the web certificate", "error", err, "next_try", wait)
			complained = time.Now()
		}
		sleep(ctx, wait)
	}
}

func (k *Keeper) refresh(ctx context.Context) error {
	if k.config.ACMEHost != "" {
		return k.renewIfDue(ctx)
	}
	if err := k.readFiles(); err != nil || !k.Health().Overdue {
		return err
	}
	return errors.New(k.config.CertFile + " " + k.Health().Problem(time.Now()))
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
