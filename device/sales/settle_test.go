package sales

import (
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

func TestNoVerdictProvesPayment(t *testing.T) {
	for _, verdict := range []protocol.Code{protocol.OK, protocol.AlreadyConfirmed} {
		for _, confirmed := range []bool{false, true} {
			m := Question{Facts: Facts{Confirmed: confirmed}, HandedIn: true, Sequenced: true, Verdict: verdict}
			if fate := m.Fate(nil); fate != protocol.OK {
				t.Errorf("with no line, and the verdict %q, it is %v", verdict, fate)
			}
		}
	}
}

func TestAReceiptIsGivenUpOnlyOnceItsLossIsProved(t *testing.T) {
	barred, displaced := Facts{Barred: true}, Facts{Confirmed: true, Barred: true}
	for name, c := range map[string]struct {
		Question
		doubt, why protocol.Code // why is OK if it stays open
	}{
		"a fork that it proves":        {Question{Facts: barred, Sequenced: true, Verdict: protocol.Forked}, "", protocol.Forked},
		"a barred payer's, with a gap": {Question{Facts: barred, Sequenced: true, Verdict: protocol.Gap}, "", ""},
		"displaced, and turned away":   {Question{Facts: displaced, HandedIn: true, Verdict: protocol.NothingNew}, ReceiptExpired, protocol.Forked},
		"a fork, but not barred yet":   {Question{Sequenced: true, Verdict: protocol.Forked}, "", ""},
		"a fork, on nodes' word alone": {Question{Facts: barred, Verdict: protocol.Forked}, "", ""},
		"displaced, but not handed in": {Question{Facts: displaced}, "", ""},
		"good, on a lost grant":        {Question{Sequenced: true, Verdict: protocol.Ahead}, "", ""},
		"expired, on a lost grant":     {Question{Sequenced: true, Verdict: protocol.Ahead}, ReceiptExpired, ""},
		"unproven, with a line":        {Question{Facts: Facts{Confirmed: true, Paid: true}}, ReceiptExpired, ""},
	} {
		c.Why, c.unproven = c.doubt, c.doubt != ""
		if fate := c.Fate(nil); fate != c.why {
			t.Errorf("%s: its fate is %q", name, fate)
		}
	}
}

func TestOnlyADisplacedReceiptIsHandedInAgain(t *testing.T) {
	for i, view := range []protocol.SpendView{
		{Confirmed: true}, {Confirmed: true, Bounced: true}, {Confirmed: true, Line: &protocol.Line{Kind: protocol.MovedBySpend}}, {},
	} {
		m := Question{HandedIn: true}
		if m.ReadView(&view); m.Due() != (i == 0) {
			t.Errorf("with %+v it is due: %t", view, m.Due())
		}
	}
}
