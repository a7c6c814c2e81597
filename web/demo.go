package web

import (
	"encoding/json"

	"ferrowmere.coop/tallyline/protocol"
)

// DemoPath is the page from which a newcomer opens the demo members' wallets.
const DemoPath = "/demo/"

// A DemoMember has an account with play credit.
type DemoMember struct {
	Name     string
	Recovery protocol.RecoveryKey
}

// AddDemo adds the page at DemoPath. It publishes the members' recovery keys to
// whoever can reach the site, so it is only for a committee on one's own machine.
func (s *Site) AddDemo(ledger protocol.Hash, members []DemoMember) (err error) {
	var list []map[string]string
	for _, m := range members {
		list = append(list, map[string]string{"name": m.Name, "account": m.Recovery.Account.String(), "key": m.Recovery.Text()})
	}
	if s.files["demo/members.json"], err = json.Marshal(map[string]any{"ledger": ledger, "members": list}); err != nil {
		return err
	}
	return s.addFolder("demo", "demo/")
}
