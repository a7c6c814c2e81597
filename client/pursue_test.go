package client

import (
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

func TestNoVerdictProvesPayment(t *testing.T) {
	for _, verdict := range []protocol.Code{protocol.OK, protocol.AlreadyConfirmed} {
		for _, confirmed := range []bool{false, true} {
			m := receipt{facts: facts{confirmed: confirmed}, handedIn: true, sequenced: true, verdict: verdict}
			if r := m.fate(nil); r.Progress != device.Saved {
				t.Errorf("with no line, and the verdict %q, it is %v", verdict, r.Progress)
			}
		}
	}
}

func TestAReceiptIsGivenUpOnlyOnceItsLossIsProved(t *testing.T) {
	barred, displaced := facts{barred: true}, facts{confirmed: true, barred: true}
	for name, c := range map[string]struct {
		receipt
		doubt, why protocol.Code // why is OK if it stays open
	}{
		"a fork that it proves":        {receipt{facts: barred, sequenced: true, verdict: protocol.Forked}, "", protocol.Forked},
		"a barred payer's, with a gap": {receipt{facts: barred, sequenced: true, verdict: protocol.Gap}, "", ""},
		"displaced, and turned away":   {receipt{facts: displaced, handedIn: true, verdict: protocol.NothingNew}, device.ReceiptExpired, protocol.Forked},
		"a fork, but not barred yet":   {receipt{sequenced: true, verdict: protocol.Forked}, "", ""},
		"a fork, on nodes' word alone": {receipt{facts: barred, verdict: protocol.Forked}, "", ""},
		"displaced, but not handed in": {receipt{facts: displaced}, "", ""},
		"good, on a lost grant":        {receipt{sequenced: true, verdict: protocol.Ahead}, "", ""},
		"expired, on a lost grant":     {receipt{sequenced: true, verdict: protocol.Ahead}, device.ReceiptExpired, ""},
		"unproven, with a line":        {receipt{facts: facts{confirmed: true, paid: true}}, device.ReceiptExpired, ""},
	} {
		c.Why = c.doubt
		if r := c.fate(nil); r.Progress == device.Confirmed || (r.Progress == device.Refused) != (c.why != "") || c.why != "" && r.Why != c.why {
			t.Errorf("%s: it is %v (%s)", name, r.Progress, r.Why)
		}
	}
}

func TestOnlyADisplacedReceiptIsHandedInAgain(t *testing.T) {
	for i, view := range []protocol.SpendView{
		{Confirmed: true}, {Confirmed: true, Bounced: true}, {Confirmed: true, Line: &protocol.Line{Kind: protocol.MovedBySpend}}, {},
	} {
		m := receipt{handedIn: true}
		if m.readView(&view); m.due() != (i == 0) {
			t.Errorf("with %+v it is due: %t", view, m.due())
		}
	}
}
