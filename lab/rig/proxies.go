package rig

import (
	"context"
	"net/netip"
	"path/filepath"
	"strconv"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/lab/proxy"
)

// A front is the proxy that has taken over one node's web address. It runs on whatever befalls the node, as another machine would.
type front struct {
	*proxy.Proxy
	direct    home.Config // the node's, without it
	cpuBefore time.Duration
}

// startProxies puts a proxy in front of every node, none of which has started.
func (r *Rig) startProxies(ctx context.Context) (err error) {
	var first int
	if first, r.releaseProxyPorts, err = local.ReservePorts(); err != nil {
		return err
	}
	r.fronts = map[*local.Node]*front{}
	for i, node := range r.Nodes {
		direct, c := node.Config, &node.Config
		c.Listen.Web, c.WebCertificate, c.Listen.Proxy = "", home.WebCertificate{}, "127.0.0.1:"+strconv.Itoa(first+i)
		c.TrustedProxies = []home.Network{{Prefix: netip.MustParsePrefix("127.0.0.1/32")}}
		if _, err := node.ProxyTLS(); err != nil {
			return err
		}
		p, err := proxy.Start(ctx, proxy.Spec{
			Program: r.spec.Proxy, Dir: filepath.Join(r.Dir, "proxies", strconv.Itoa(i)), Listen: direct.Listen.Web, Node: c.Listen.Proxy,
			WebCertificate: direct.WebCertificate.CertFile, NodeCertificate: node.ProxyCertificateFile(), Cores: max(r.spec.NodeCores/2, 1),
		})
		if err != nil {
			return err
		}
		r.fronts[node] = &front{Proxy: p, direct: direct}
		if err := node.SaveConfig(); err != nil {
			return err
		}
	}
	return nil
}

// closeProxies gives the nodes their web addresses back.
func (r *Rig) closeProxies() {
	for node, f := range r.fronts {
		f.Close()
		node.Config = f.direct
		_ = node.SaveConfig() // the run's verdict does not depend on it
	}
	if r.releaseProxyPorts != nil {
		r.releaseProxyPorts()
	}
	r.fronts, r.releaseProxyPorts = nil, nil
}
