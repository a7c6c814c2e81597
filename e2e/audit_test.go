package e2e

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/app/local"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnOutsiderAuditsWithOnlyTheCharter(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("charter.json", string(fixture.Must(os.ReadFile(w.CharterFile()))))
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "100.00", "till")
	for range 2 { // The first of each pair reaches the ledger only in the sealed tail of the second.
		w.do("pay --device phone %s 1.00", shop)
		w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
		w.do("sync --device till --hand-in")
		w.do("secret change STEWARD")
		w.do("sync --device phone")
	}
	node := w.Nodes[0].Dir
	w.awaitAllVoting()
	w.Stop()
	w.operate(0, "tallyline-node backup --dir %s --to copy --no-key", node)
	w.equal("a copy over a key", w.operate(1, "tallyline-node backup --dir %s --to %s --no-key", node, w.Nodes[1].Dir).Error, "file_exists")
	w.equal("keys in the copy", len(fixture.Must(filepath.Glob(w.path("copy/*.key")))), 0)
	w.equal("spends in the copy", w.operate(0, "tallyline-node audit --dir copy --charter charter.json").Spends, 4)
	w.check(os.Remove(filepath.Join(node, "node.key")))
	w.equal("spends in the node's folder", w.operate(0, "tallyline-node audit --dir %s", node).Spends, 4)

	// Another ledger is sound by its own charter, and so fools only an auditor who brings none.
	w.thaw()
	w.operate(0, "tallyline-node audit --dir node")
	w.says(w.operate(1, "tallyline-node audit --dir node --charter charter.json").Message, "another ledger's")
	w.write("copy/charter.json", w.read("node/charter.json"))
	w.operate(0, "tallyline-node audit --dir copy --charter charter.json")

	for name, c := range map[string]struct {
		doctor    func(*protocol.Block)
		certified bool
		says      string
	}{
		"untouched":          {func(*protocol.Block) {}, true, ""},
		"no certificates":    {func(*protocol.Block) {}, false, "no certificate"},
		"a false tail key":   {func(b *protocol.Block) { b.TailKeys[0][0]++ }, true, "does not give the results"},
		"a tail hidden":      {func(b *protocol.Block) { clear(b.TailKeys) }, true, "does not give the results"},
		"a spare tail key":   {func(b *protocol.Block) { b.TailKeys = slices.Repeat(b.TailKeys, 2) }, true, "does not give the results"},
		"a forged signature": {func(b *protocol.Block) { b.Commands[0][len(b.Commands[0])-9]++ }, true, "signature"},
	} {
		w.forge("copy", "forged", c.doctor, c.certified)
		r := w.operate(min(len(c.says), 1), "tallyline-node audit --dir forged --charter charter.json")
		w.says(name+": "+r.Message, c.says)
	}
}

// forge copies an archive with good checksums, but doctors each block that has a receipt.
func (w *world) forge(from, to string, doctor func(*protocol.Block), certified bool) {
	w.check(os.RemoveAll(w.path(to)))
	source := home.At(w.path(from))
	target := fixture.Must(source.CopyPublicTo(w.path(to)))
	w.check(disk.MakeFolder(disk.OS, target.StoreDir()))
	in := fixture.Must(archive.OpenReader(disk.OS, filepath.Join(source.StoreDir(), "archive")))
	out := fixture.Must(archive.Open(disk.OS, filepath.Join(target.StoreDir(), "archive"), archive.DefaultVolumeSize, slog.New(slog.DiscardHandler)))
	for record, err := range in.Blocks(1) {
		w.check(err)
		block := fixture.Must(protocol.DecodeBlock(record.Data))
		if len(block.TailKeys) > 0 {
			doctor(block)
		}
		w.check(out.Append(archive.Record{Height: block.Height, Data: block.Encode()}))
	}
	fixture.Must(out.Sync())
	if certificates, _, _ := in.Certificates(1); certified {
		w.check(out.AddCertificates(certificates...))
	}
	w.check(out.Close())
}
