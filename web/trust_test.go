package web_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"testing"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// request returns the call that a browser sent. Anything else is an empty one.
func request(sent []byte) wire.Request {
	r, _ := wire.DecodeRequest(sent)
	return r
}

// submitted returns the command in a request, or an empty one.
func submitted(c *browsertest.Committee, sent []byte) protocol.Command {
	command, _ := protocol.DecodeCommand(c.Roster.Ledger, request(sent).WithoutQuery().Body)
	return command
}

// lie is what node 0 says in place of body, with its real key: that the member is rich. It forges
// only one grant, since a node is asked for an update only after an honest confirmation.
func lie(c *browsertest.Committee, told map[string]bool, sent, body []byte) (kind string, forged []byte) {
	const riches = 999_999_00
	replies, query := bytes.NewReader(body), request(sent).Body
	honest, _ := wire.ReadReply(replies)
	if f, err := protocol.DecodeConfirmation(honest.Result); err == nil && f.Result.Standing != nil && !told["grant"] {
		f.Result.Standing.Allowance = riches
		return "grant", wire.Reply{Result: f.Encode()}.Encode()
	}
	if honest.Follows {
		forged = honest.Encode()
		_, query, _ = wire.DecodeVisit(query)
		honest, _ = wire.ReadReply(replies)
	}
	q, queryErr := protocol.VerifyQuery(c.Roster.Ledger, query)
	signed, err := protocol.DecodeAnswer(honest.Result)
	if err != nil || queryErr != nil || q.Kind != protocol.QueryUpdate {
		return "", nil
	}
	u, _ := signed.Update()
	if kind = "balance"; !told[kind] {
		u.Account.Balance = riches
	} else {
		kind, u.News = "statement", []protocol.Line{{Kind: protocol.MovedBySpend, To: 1, Amount: riches, Height: 1 << 40}}
	}
	signed.Body = u.Encode()
	signed.Votes[0].Signature, signed.Votes[0].Path = q.AnswerMessage(c.Roster.Ledger, signed.Body).Sign(c.Nodes[0].Key), nil
	return kind, append(forged, wire.Reply{Result: signed.Encode()}.Encode()...)
}

func TestLong_ALyingNodeCannotChangeWhatTheWalletBelieves(t *testing.T) {
	c := up(t)
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	var mu sync.Mutex
	told := map[string]bool{}
	ada.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
		if !strings.HasSuffix(c.Roster.Charter.Nodes[0].Web, r.Host) {
			return body
		}
		mu.Lock()
		defer mu.Unlock()
		kind, forged := lie(c, told, sent, body)
		if kind == "" {
			return body
		}
		told[kind] = true
		return forged
	})
	ada.pay(payee, "3.00", "")
	ada.Press("Done")

	// The wallet picks nodes at random, so it syncs until it has heard each lie.
	for syncs, heard := 0, 0; heard < 3; syncs++ {
		if syncs == 200 {
			t.Fatal("the wallet never asked the lying node")
		}
		view := ada.Eval(`async () => {
			await (await import("/wallet/sync.js")).sync();
			const { remaining, funds, payments } = (await import("/wallet/state.js")).state;
			return [remaining <= 400_00, funds.balance, payments.map((p) => p.amount + " " + p.status)].join();
		}`)
		if view != "true,-300,300 confirmed" {
			t.Fatalf("the wallet believes %q", view)
		}
		mu.Lock()
		heard = len(told)
		mu.Unlock()
	}
	ada.wantSpends(3_00)
}

func TestLong_ThePolicyStopsForeignCodeEvenFromANode(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	ada.See("Join with an invitation")
	node := c.Roster.Charter.Nodes[0].Web
	ada.phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		if strings.HasSuffix(node, r.Host) {
			t.Errorf("the page fetched %s", r.URL)
		}
		return body
	})
	ada.Attack(`(node) => import(node + "/poison.js")`, node)
	ada.Attack(`(node) => (document.createElement("script").src = node + "/poison.js")`, node)
	ada.Attack(`() => (document.body.innerHTML = "<img src=x onerror=alert(1)>")`)
	ada.Attack(`() => trustedTypes.createPolicy("mine", {})`)
	const throughOurPolicy = `(node) => import("/common/core.js").then((core) => core.ownScripts.createScriptURL(node)).then(String, String)`
	if got := ada.Eval(throughOurPolicy, node); !strings.Contains(got, "not one of our scripts") {
		t.Errorf("our own policy made the script address %s", got)
	}
}

func TestLong_AWalletThatSleptThroughAChangeOfCommitteeFollowsIt(t *testing.T) {
	c := up(t)
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	c.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: &protocol.Committee{Epoch: 1, Bylaws: c.Roster.Charter.Bylaws, Nodes: c.Roster.Charter.Nodes[3:]}})
	ada.pay(payee, "3.00", "")
	ada.Press("Done")
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	if balance := c.Account(payee).Balance; balance != 3_00 {
		t.Errorf("the payee has %s", balance)
	}
}
