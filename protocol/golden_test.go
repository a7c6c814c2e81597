package protocol_test

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// -update saves writing the vectors by hand. It is off since the test would then accept any format. Turn it on after
// a deliberate change, and read the difference.
var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

const vectorsFile = "testdata/vectors.json"

var coop = fixture.NewUnder(1, "Test Exchange", 7) // The released vectors depend on its charter.

func sampleLog() *fixture.Log {
	log := &fixture.Log{Coop: coop, Device: 7, Key: fixture.Key("phone")}
	log.Add(
		Entry{To: 300, Amount: 1250, Time: 1_800_000_000},
		Entry{To: 1, Amount: 5, Time: 1_800_000_060},
		Entry{To: 70_000, Amount: 64, Time: 1_800_000_001},
		Entry{To: 2, Amount: 1, Time: 1_800_000_002, Ref: "eggs", Refund: SpendID{9, 4}},
	)
	return log
}

// typedLog has payments that name no till. In a tail, the first and the third share their grant's time.
func typedLog() *fixture.Log {
	log := &fixture.Log{Coop: coop, Device: 7, Key: fixture.Key("phone")}
	log.Add(
		Entry{To: 300, Amount: 1250, Time: 1_800_000_000, GrantedAt: fixture.Founded},
		Entry{To: 2, Amount: 1, Time: 1_800_000_060, Ref: "eggs", GrantedAt: fixture.Founded},
		Entry{To: 1, Amount: 5, Time: 1_800_000_061, GrantedAt: fixture.Founded},
		Entry{To: 1, Amount: 7, Time: 1_800_000_062, GrantedAt: fixture.Founded},
	)
	return log
}

// confirm puts a result last in a block of n, which five nodes then sign.
func confirm(result Result, outcome Outcome, n int, handovers ...Confirmation) *Confirmation {
	leaves := make([]Hash, n)
	for i := range leaves {
		leaves[i] = (&Result{Device: DeviceID(i)}).Leaf()
	}
	leaves[n-1] = result.Leaf()
	tree := NewTree(leaves)
	outcome.Results = tree.Root()
	return &Confirmation{Certificate: coop.Certify(outcome, 5, handovers...), Result: result, Path: tree.Path(n - 1)}
}

func grantOf(log *fixture.Log, tip uint64, allowance Amount) Result {
	return Result{Command: ShortHash{1}, Balance: MaskBalance(-5, Hash{1}, 9), Standing: &Standing{
		Device: log.Device, Account: 12, Key: PublicKeyOf(log.Key), Name: "Ada Thorne", Tip: tip, TipHead: ShortHead(log.Head(tip)),
		Allowance: allowance, Granted: 3, Expires: fixture.Founded.Add(fixture.Lifetime), Lifetime: fixture.Lifetime, Request: 3, Keep: allowance,
		Origin: OriginOf(coop.Ledger, "Ada Thorne", fixture.Public("recovery")),
	}}
}

var firstOutcome = Outcome{Height: 9, Time: fixture.Founded, Link: LinkHash{2}, Roll: Roll{6}}

func sampleOrder() *Order {
	o := &Order{Nonce: ShortHash{3}, Expires: fixture.Founded, Action: Action{Kind: OpenAccounts, Openings: []Opening{
		{Name: "Ada", Limit: 10000, Recovery: fixture.Public("paper"), Devices: []Enrolment{{fixture.Public("phone"), "phone"}}},
	}}}
	o.Sign(coop.Ledger, coop.Stewards[0])
	return o
}

// cosigned returns an answer that f+1 nodes have signed.
func cosigned(q *Query, found *View) []byte {
	answer := Answer{Body: q.Body(found)}
	for i := range 3 {
		answer.Votes = append(answer.Votes, Vote{Node: i, Signature: q.AnswerMessage(coop.Ledger, answer.Body).Sign(fixture.NodeKey(0, i))})
	}
	return answer.Encode()
}

// vectors returns one of everything that comes out the same each time.
func vectors(t testing.TB) map[string][]byte {
	log := sampleLog()
	sync := log.Sync(1, 4, Request{Number: 3, Demand: Demand{Want: 500, Need: 20, AsMain: 900, AsOther: 700}, Peak: 60, Release: Release{Through: 2, Keep: 9}})
	twin := log.Backup()
	twin.Entries[3].Amount++
	q := Query{Kind: QuerySpends, Height: 9, Account: 12, Spends: []SpendID{{7, 1}}, Node: coop.Charter.Nodes[0].Key, Time: fixture.Founded, Key: PublicKeyOf(log.Key)}
	answer := cosigned(&q, &View{Spends: []SpendView{{SpendID: SpendID{7, 1}}}})
	statementQuery := Query{Kind: QueryStatement, Height: 9, Account: 1, Named: true, Node: q.Node, Time: q.Time, Key: q.Key}
	statement := cosigned(&statementQuery, &View{
		Statement: &Statement{Entries: slices.AppendSeq(slices.Collect(run.Lines()), advance.Lines())}, Names: Names{Reserve: "Reserve", 2: "Mill"},
	})
	paper := RecoveryKey{Account: 12, Seed: [16]byte(HashOf([]byte("paper")).ShortHash())}
	paperKey := paper.Public()
	enrol := &Order{Nonce: ShortHash{4}, Expires: fixture.Founded, Action: Action{Kind: AddDevice, Account: 12, Key: q.Key, Name: "phone", Replaces: []DeviceID{6}}}
	enrol.Sign(coop.Ledger, paper.Private())
	result := grantOf(log, 4, 500)
	result.Command, result.Balance = CommandID(sync), MaskBalance(-1320, HashOf(sync), firstOutcome.Height)
	synced := confirm(result, firstOutcome, 7).Encode()
	updateQuery, _, update := sampleUpdate(0, 3, 6)
	saltedQuery, _, batched := batchedUpdate(1)
	grant := confirm(grantOf(log, 3, 500), firstOutcome, 6)
	successor := fixture.Committee(1, 4)
	successor.Rules = 1
	handover := confirm(Result{Committee: successor}, firstOutcome, 1)
	next := &Confirmation{Result: Result{Command: ShortHash{5}, Code: Paused}}
	next.Certificate = coop.Certify(Outcome{Epoch: 1, Height: 10, Time: fixture.Founded, Results: next.Result.Leaf()}, 3, *handover)
	framed := "tally1:" + base64.RawURLEncoding.EncodeToString(grant.Encode())
	fountain := fixture.Must(qr.NewFountain(framed))
	block := &Block{Height: 1, Time: fixture.Founded, Results: Hash{4}, Commands: [][]byte{sync}}
	outcome, head := block.Outcome(coop.Ledger, coop.Ledger), log.Head(4)
	outcomeHash := outcome.Hash(coop.Ledger)
	relayed := relayedLog()
	cuttable := cuttableSync(relayed, Request{})
	return map[string][]byte{
		"name_card": sampleNameCard("Ada Thorne", 0, 3, 6),
		"ledger_id": coop.Ledger[:], "head": head[:], "sync": sync,
		"order":        Command{Order: sampleOrder()}.Encode(coop.Ledger),
		"recall":       Command{Recall: slices.Collect(sampleOrder().Recalls(sampleOrder().ID(coop.Ledger), &coop.Charter.Bylaws))[1]}.Encode(coop.Ledger),
		"accusation":   Command{Accusation: &Accusation{sync, twin.Sync(4, 4, Request{})}}.Encode(coop.Ledger),
		"update_query": SignQuery(coop.Ledger, fixture.Key("phone"), *updateQuery), "update": update.Encode(),
		"salted_query": SignQuery(coop.Ledger, fixture.Key("phone"), *saltedQuery), "batched_update": batched.Encode(),
		"certificate":  grant.Certificate.Encode(),
		"confirmation": grant.Encode(),
		"handover":     handover.Encode(), "evidence": grant.Certificate.Evidence(coop.Ledger),
		"postings":           repayment.Append(advance.Append(run.Append(nil))),
		"later_confirmation": confirm(laterResult(), firstOutcome, 2).Encode(),
		"later_sync":         laterLog(required).Sync(1, 5, Request{}),
		"typed_sync":         typedLog().Sync(1, 4, Request{}),
		"packed_sync":        shapesLog().PackedSync(1, 10, Request{}),
		"cuttable_sync":      cuttable, "cut_sync": after(relayed, 9, cuttable).Raw, "relay": after(relayed, 9, relayed.HandIn(0, 12)).Raw,
		"framed_text": []byte(framed), "frame_0": []byte(fountain.Frame(0)), "frame_9": []byte(fountain.Frame(9)),
		"block": block.Encode(), "outcome_hash": outcomeHash[:],
		"query": SignQuery(coop.Ledger, log.Key, q), "answer": answer,
		"statement_query": SignQuery(coop.Ledger, log.Key, statementQuery), "statement": statement,
		"recovery_words": []byte(paper.Text()), "recovery_key": paperKey[:], "add_device": Command{Order: enrol}.Encode(coop.Ledger),
		"sync_confirmation": synced, "next_confirmation": next.Encode(),
		"sync_request":  wire.Request{Method: wire.Submit, Body: sync}.Encode(),
		"sync_reply":    wire.Reply{Handovers: [][]byte{handover.Encode()}, Result: synced}.Encode(),
		"refusal_reply": wire.Reply{Refusal: &Error{Code: Busy, Message: "try later", RetryAfter: 1500 * time.Millisecond}}.Encode(),
	}
}

type golden struct {
	Charter *Charter          `json:"charter"`
	Hex     map[string]string `json:"hex"`
}

// Old devices hold old bytes, so these may never change within a version.
func TestFormatsMatchTheGoldenVectors(t *testing.T) {
	now := golden{coop.Charter, map[string]string{}}
	for name, b := range vectors(t) {
		now.Hex[name] = hex.EncodeToString(b)
	}
	if *update {
		log := sampleLog()
		receipt := Receipt{Grant: *confirm(grantOf(log, 3, 500), firstOutcome, 6), Payment: *log.Payment(3, 4)}
		now.Hex["receipt"], now.Hex["hand_in"] = hex.EncodeToString(receipt.Encode()), hex.EncodeToString(log.HandIn(0, 4))
		now.Hex["typed_hand_in"] = hex.EncodeToString(typedLog().HandIn(0, 4))
		now.Hex["signed_hand_in"] = hex.EncodeToString(relayedLog().HandIn(0, 12))
		for name, b := range sealedParcelVectors() {
			now.Hex[name] = hex.EncodeToString(b)
		}
		text, _ := json.MarshalIndent(now, "", "  ")
		if err := os.WriteFile(vectorsFile, append(text, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want := goldenVectors(t)
	for name, got := range now.Hex {
		if got != hex.EncodeToString(want[name]) {
			t.Errorf("%s is now %s", name, got)
		}
	}

	// Sealing is random, so these can only be read back.
	if v, err := coop.Verifier.Verify(want["hand_in"]); err != nil || v.Head != sampleLog().Head(4) {
		t.Errorf("the hand-in no longer opens: %v", err)
	}
	if v, err := coop.Verifier.Verify(want["typed_hand_in"]); err != nil || v.Head != typedLog().Head(4) {
		t.Errorf("the hand-in whose tail shares a time no longer opens: %v", err)
	}
	if relay := after(relayedLog(), 9, want["signed_hand_in"]); relay == nil || !slices.Equal(relay.Raw, want["relay"]) {
		t.Error("the hand-in whose tail is signed no longer gives its relay")
	}
	receipt, err := DecodeReceipt(want["receipt"])
	if err == nil {
		_, _, err = coop.VerifyReceipt(receipt)
	}
	if err != nil {
		t.Errorf("the receipt is no longer good: %v", err)
	}
}

func goldenVectors(t testing.TB) map[string][]byte {
	var g golden
	text, err := os.ReadFile(vectorsFile)
	if err == nil {
		err = json.Unmarshal(text, &g)
	}
	if err != nil || g.Charter.ID() != coop.Ledger {
		t.Fatalf("cannot read the charter in %s: %v", vectorsFile, err)
	}
	vectors := map[string][]byte{}
	for name, text := range g.Hex {
		vectors[name], _ = hex.DecodeString(text)
	}
	return vectors
}
