package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// eachCoop tests a copy of what each release's programs left of a cooperative. make.sh.txt, beside it, says what they did.
func eachCoop(t *testing.T, test func(*world)) {
	t.Parallel()
	for _, f := range []frozen{version2, version3, version4} {
		t.Run(f.name, func(t *testing.T) {
			w := &world{T: t, work: t.TempDir(), Committee: new(local.Committee)}
			w.check(os.CopyFS(w.work, os.DirFS(f.dir+"/coop")))
			for _, key := range []string{"node/node", "backup/node", "mirror/mirror", "steward", "clerk", "bookkeeper"} {
				w.check(os.Chmod(w.path(key+".key"), 0o600))
			}
			test(w)
		})
	}
}

// wantAudit checks that a folder has what the release found in another. An index may be passed over, since a node can make it again.
func (w *world) wantAudit(dir, like string) {
	w.Helper()
	var want store.Findings
	w.check(json.Unmarshal([]byte(w.read(like+".json")), &want))
	found := w.audit(testbin.Path(w, "tallyline-node"), w.path(dir))
	found.Indexed = want.Indexed
	w.equal("the audit of "+dir, found, want)
}

func TestFrozenBackupAndMirrorAreAuditedAndRestored(t *testing.T) { eachCoop(t, auditAndRestore) }

func auditAndRestore(w *world) {
	for _, dir := range []string{"node", "backup", "mirror"} {
		w.wantAudit(dir, dir)
	}
	w.operate(0, "tallyline-node restore --from backup --dir restored")
	w.wantAudit("restored", "backup")
	w.check(os.RemoveAll(w.path("restored/data")))
	w.operate(0, "tallyline-node restore --from mirror --dir restored")
	w.wantAudit("restored", "mirror")
	w.operate(0, "tallyline-node backup --dir node --to backup")
	w.wantAudit("backup", "node")
}

func TestFrozenCoopKeepsItsLentKeysAndFinishesItsMove(t *testing.T) { eachCoop(t, finishMove) }

// The ledger goes on at the time at which it was frozen, or its orders and invitations would have expired.
func finishMove(w *world) {
	node := fixture.Must(home.Open(w.path("node")))
	roster, stored := fixture.Must(membership.LoadRoster(node)), openStore(node)
	defer stored.Close()
	verifiers := verifiersOf(node, roster)
	l := fixture.Must(stored.Load(w.Context(), store.Source{Charter: roster.Charter, Verifiers: verifiers}))
	carryOut := func(order *protocol.Order) []protocol.Posting {
		verified := fixture.Must(fixture.Must(verifiers(roster.Epoch())).Verify(protocol.Command{Order: order}.Encode(roster.Ledger)))
		applied := l.Apply(l.Height()+1, l.Time()+1, []*protocol.Verified{verified})
		require.Equal(w, protocol.OK, applied.Results[0].Code)
		return applied.Postings
	}

	bookkeeper := fixture.Must(keyfile.ReadBookkeeper(w.path("bookkeeper.key")))
	_, err := l.MayRead(&protocol.Query{Kind: protocol.QueryStatement, Height: l.Height(), Time: l.Time(), Account: bookkeeper.Account, Key: protocol.PublicKeyOf(bookkeeper.Key)})
	w.check(err)
	w.equal("whether Upper Farm is still invited", fixture.Must(l.Account(l.Height(), 1)).Invited, true)

	opening := protocol.NewOrder(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Cy", Limit: 50_00}}}, l.Time()+1000)
	opening.Seen = l.Point()
	opening.Sign(roster.Ledger, fixture.Must(keyfile.Read(w.path("clerk.key"), keyfile.Steward)))
	carryOut(opening)

	var lastPart protocol.Order
	w.check(json.Unmarshal([]byte(strings.Split(w.read("unfinished-move.json"), "\n")[1]), &lastPart))
	w.equal("the credits that the last part brings", len(carryOut(&lastPart)), 300)
}
