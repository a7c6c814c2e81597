package home

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/protocol"
)

// proxyName is the name in the certificate that a node shows to its proxies. The configurations in deploy/ expect it.
const proxyName = "tallyline-node"

// A Network is written as an address, or as a range such as 10.0.0.0/24.
type Network struct{ netip.Prefix }

// UnmarshalText reads either form.
func (n *Network) UnmarshalText(text []byte) error {
	address, err := netip.ParseAddr(string(text))
	if address = address.Unmap(); err == nil {
		n.Prefix = netip.PrefixFrom(address, address.BitLen())
	} else if n.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf("%q is neither an address such as 10.0.0.5 nor a range such as 10.0.0.0/24", text)
	} else if n.Bits() == 0 {
		return fmt.Errorf("%q would let anybody pass for any caller; give the proxies' own addresses", text)
	}
	return nil
}

// TrustsProxy reports whether an address is among TrustedProxies.
func (c Config) TrustsProxy(address netip.Addr) bool {
	return slices.ContainsFunc(c.TrustedProxies, func(n Network) bool { return n.Contains(address.WithZone("")) })
}

// ProxyCertificateFile is what a proxy needs, to know that it has reached this node. It holds no secret.
func (h *Home) ProxyCertificateFile() string { return filepath.Join(h.Dir, "proxies.pem") }

// ProxyTLS writes that file, and returns the configuration of the port for proxies. That is nil if the node has no such port.
func (h *Home) ProxyTLS() (*tls.Config, error) {
	if hasPort := h.Config.Listen.Proxy != ""; hasPort != (len(h.Config.TrustedProxies) > 0) {
		return nil, protocol.Errorf("bad_config", "%s must have both listen.proxy and trusted_proxies, or neither", h.configFile())
	} else if !hasPort {
		return nil, nil
	}
	config, err := pin.Named(h.Key, proxyName)
	if err != nil {
		return nil, err
	}
	return config, disk.Replace(disk.OS, h.ProxyCertificateFile(), func(w io.Writer) error {
		return pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: config.Certificates[0].Certificate[0]})
	})
}
