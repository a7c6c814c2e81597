package home

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOnlyTheProxiesThatAreNamedAreTrusted(t *testing.T) {
	made := fixture.Must(Init(t.TempDir(), Config{}))
	open := func(text string) (*Home, error) {
		require.NoError(t, os.WriteFile(made.configFile(), []byte(text), 0o600))
		h, err := Open(made.Dir)
		if err == nil {
			_, err = h.ProxyTLS()
		}
		return h, err
	}
	require.False(t, fixture.Must(open(`{}`)).Config.TrustsProxy(netip.MustParseAddr("127.0.0.1")))
	require.NoFileExists(t, made.ProxyCertificateFile())

	h := fixture.Must(open(`{"listen": {"proxy": ":7405"}, "trusted_proxies": ["10.0.0.5", "10.1.0.0/24", "fd00::5"]}`))
	certificate := fixture.Must(os.ReadFile(h.ProxyCertificateFile()))
	require.NoError(t, h.SaveConfig())
	h = fixture.Must(Open(h.Dir))
	for address, trusted := range map[string]bool{"10.0.0.5": true, "10.0.0.6": false, "10.1.0.200": true, "fd00::5": true, "127.0.0.1": false} {
		require.Equal(t, trusted, h.Config.TrustsProxy(netip.MustParseAddr(address)), address)
	}
	fixture.Must(h.ProxyTLS())
	require.Equal(t, certificate, fixture.Must(os.ReadFile(h.ProxyCertificateFile())), "a proxy's copy outlasts a restart")

	for _, bad := range []string{
		`{"listen": {"proxy": ":7405"}}`,
		`{"trusted_proxies": ["10.0.0.5"]}`,
		`{"listen": {"proxy": ":7405"}, "trusted_proxies": ["proxy.example.org"]}`,
		`{"listen": {"proxy": ":7405"}, "trusted_proxies": ["0.0.0.0/0"]}`,
	} {
		_, err := open(bad)
		require.Equal(t, protocol.Code("bad_config"), protocol.CodeOf(err), bad)
	}
}
