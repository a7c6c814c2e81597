package web

import (
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

func TestThePolicyAllowsPlainHTTPOnlyToTheHostsOfALocalCommittee(t *testing.T) {
	for web, want := range map[string]string{
		"https://node.example.org":         "connect-src 'self' https:",
		"http://127.0.0.1:7403":            "connect-src 'self' http://127.0.0.1:* https:",
		"http://x;script-src/":             "connect-src 'self' https:",
		`http://x"><script>alert(1)</a>/a`: "connect-src 'self' https:",
	} {
		if got := policyFor([]protocol.Node{{Web: web}}); !strings.HasSuffix(got, want) {
			t.Errorf("for a node at %s the policy is %s", web, got)
		}
	}
}
