package webcert

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

const host, day = "mill.test", 24 * time.Hour

func named() string { return host }

var quiet = slog.New(slog.DiscardHandler)

// certify makes a certificate that lasts 90 days, of which some are gone.
func certify(public any, serial int64, gone time.Duration) []byte {
	signer, _, _ := newKey()
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), DNSNames: []string{host}, NotBefore: time.Now().Add(-gone), NotAfter: time.Now().Add(90*day - gone)}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: fixture.Must(x509.CreateCertificate(rand.Reader, template, template, public, signer))})
}

// issue writes a certificate with a serial number and, unless the renewal is half done, its key.
func issue(t *testing.T, dir string, serial int64, withKey bool) home.WebCertificate {
	c := home.WebCertificate{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	key, text, err := newKey()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.CertFile, certify(key.Public(), serial, 0), 0o600))
	if withKey {
		require.NoError(t, os.WriteFile(c.KeyFile, text, 0o600))
	}
	return c
}

func served(k *Keeper) int64 {
	return fixture.Must(k.TLS().GetCertificate(new(tls.ClientHelloInfo))).Leaf.SerialNumber.Int64()
}

func TestARenewalIsServedWithoutARestartAndABadOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		k := fixture.Must(Open(issue(t, dir, 1, true), "", named, quiet))
		go k.Run(t.Context())
		for _, step := range []struct {
			serial  int64
			withKey bool
			served  int64
		}{{2, true, 2}, {3, false, 2}, {4, true, 4}} {
			synctest.Wait()
			issue(t, dir, step.serial, step.withKey)
			time.Sleep(lookEvery + time.Second)
			require.Equal(t, step.served, served(k))
			require.Equal(t, !step.withKey, k.Health().Overdue)
		}
	})
}

func TestFaultyFilesAtTheStartAreReportedAndReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		issue(t, dir, 1, true)
		k := fixture.Must(Open(issue(t, dir, 2, false), "", named, quiet))
		require.True(t, k.Health().Overdue)
		require.Contains(t, k.Health().Problem(time.Now()), "cannot be read")
		go k.Run(t.Context())
		synctest.Wait()
		issue(t, dir, 3, true)
		time.Sleep(lookEvery + time.Second)
		require.EqualValues(t, 3, served(k))
		require.False(t, k.Health().Overdue)
	})
}

func TestARenewalThatBrowsersWouldRefuseDoesNotReplaceAGoodCertificate(t *testing.T) {
	for fault, template := range map[string]x509.Certificate{
		"not mill.test": {DNSNames: []string{"www.test"}, NotAfter: time.Now().Add(day)},
		"expired":       {DNSNames: []string{host}, NotAfter: time.Now().Add(-day)},
	} {
		dir, calledBy := t.TempDir(), host
		files := issue(t, dir, 1, true)
		k := fixture.Must(Open(files, "", func() string { return calledBy }, quiet))
		key, text, _ := newKey()
		template.SerialNumber = big.NewInt(2)
		renewed := fixture.Must(x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key))
		require.NoError(t, os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed}), 0o600))
		require.NoError(t, os.WriteFile(files.KeyFile, text, 0o600))
		require.ErrorContains(t, k.refresh(t.Context()), fault)
		require.EqualValues(t, 1, served(k))

		calledBy = "www.test" // The stewards have changed the node's address.
		_ = k.refresh(t.Context())
		require.EqualValues(t, 2, served(k))
	}
}

func TestACertificateThatIsNotRenewedIsOverdueWeeksAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		files := issue(t, t.TempDir(), 1, true)
		k := fixture.Must(Open(files, "", named, slog.New(slog.NewTextHandler(&log, nil))))
		time.Sleep(68 * day)
		require.False(t, k.Health().Overdue)
		time.Sleep(2 * day)
		require.True(t, k.Health().Overdue)

		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Minute)
		defer cancel()
		k.Run(ctx)
		require.Equal(t, 2, strings.Count(log.String(), "expires on 2000-03-31"), log.String())
		time.Sleep(20 * day)
		require.Contains(t, k.Health().Problem(time.Now()), "expired on 2000-03-31")
		require.ErrorContains(t, Check(files, host), "expired")
	})
}

func TestAMuddledConfigurationIsRefused(t *testing.T) {
	for _, c := range []home.WebCertificate{{CertFile: "a"}, {ACMEHost: "h", KeyFile: "k"}, {ACMEDirectory: "d"}} {
		_, err := Open(c, "", named, quiet)
		fixture.WantCode(t, err, "bad_config")
	}
	files := issue(t, t.TempDir(), 1, true)
	require.NoError(t, Check(files, host))
	require.NoError(t, Check(home.WebCertificate{ACMEHost: host}, host))
	require.ErrorContains(t, Check(files, "quay.test"), "not quay.test")
	require.ErrorContains(t, Check(home.WebCertificate{CertFile: "absent", KeyFile: "absent"}, host), "can read")
	for _, name := range []string{"127.0.0.1", "::1", "localhost"} {
		require.ErrorContains(t, Check(home.WebCertificate{ACMEHost: name}, name), "public name")
	}
}
