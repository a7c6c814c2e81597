package protocol

import (
	"net/netip"
	"strconv"
	"strings"
)

// CheckAddresses refuses a committee with an address that nobody could dial, or with a name or an
// address that is there twice. Those who draft a committee ask this; those who follow one need not.
func (m *Committee) CheckAddresses() error {
	owners := map[string]string{}
	for _, n := range m.Nodes {
		uses := [][2]string{{"name", n.Name}, {"address", n.Peer}, {"address", n.API}}
		if n.Web != "" {
			uses = append(uses, [2]string{"web address", n.Web})
		}
		for _, use := range uses {
			kind, text := use[0], use[1]
			plain, form := plainForm(kind, text)
			if plain == "" {
				return Errorf(BadCommittee, "node %q has the %s %q, which is not %s", n.Name, kind, text, form)
			}
			if owner, taken := owners[plain]; taken {
				return Errorf(BadCommittee, "the %s %q is there twice, for node %q and for node %q", kind, text, owner, n.Name)
			}
			owners[plain] = n.Name
		}
	}
	return nil
}

// plainForm returns the one way to write a name or an address, or "", and what it should look like.
func plainForm(kind, text string) (plain, form string) {
	switch kind {
	case "address":
		return plainAddress(text, ""), "of the form host:port"
	case "web address":
		return plainURL(text), "of the form https://host:port"
	}
	if text = strings.TrimSpace(text); text != "" {
		plain = "the node " + strings.ToLower(text)
	}
	return plain, "a name"
}

func plainURL(url string) string {
	scheme, rest, _ := strings.Cut(url, "://")
	address, path, _ := strings.Cut(rest, "/")
	port := map[string]string{"http": "80", "https": "443"}[scheme]
	if address = plainAddress(address, port); port == "" || address == "" || strings.ContainsAny(path, " ?#") {
		return ""
	}
	return strings.TrimSuffix(address+"/"+path, "/")
}

// plainAddress reads host:port, or only the host if there is a usual port.
func plainAddress(address, usualPort string) string {
	host, port := address, usualPort
	if i := strings.LastIndexByte(address, ':'); i > strings.LastIndexByte(address, ']') {
		host, port = address[:i], address[i+1:]
	}
	if inner := strings.Trim(host, "[]"); strings.Contains(host, ":") {
		if host != "["+inner+"]" {
			return ""
		}
		host = inner
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if host = plainHost(host); err != nil || number == 0 || host == "" {
		return ""
	}
	return host + " " + strconv.FormatUint(number, 10)
}

// IsHost reports whether text is a name or an IP address at which a machine could be reached.
func IsHost(text string) bool { return plainHost(text) != "" }

func plainHost(host string) string {
	if ip, err := netip.ParseAddr(host); err == nil {
		if ip = ip.Unmap(); ip.IsUnspecified() || ip.IsMulticast() {
			return ""
		}
		return ip.String()
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	if len(host) > 253 || strings.Trim(host, "0123456789.") == "" {
		return ""
	}
	for label := range strings.SplitSeq(host, ".") {
		if label == "" || len(label) > 63 || label[0] == '-' || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return ""
		}
	}
	return host
}
