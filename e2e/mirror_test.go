package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (w *world) mirrorAddress() string { return fmt.Sprint("127.0.0.1:", w.Port+97) }

// startMirror runs one in the folder "mirror", and returns the key that it logs.
func (w *world) startMirror() (key protocol.PublicKey, kill func()) {
	cmd := w.program("tallyline-node backup --follow --charter %s --to mirror --listen %s", w.CharterFile(), w.mirrorAddress())
	log := bufio.NewScanner(fixture.Must(cmd.StderrPipe()))
	w.check(cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() } // It may have been killed already.
	w.Cleanup(kill)
	var line struct{ Key protocol.PublicKey }
	for line.Key == (protocol.PublicKey{}) && log.Scan() {
		w.check(json.Unmarshal(log.Bytes(), &line))
	}
	return line.Key, kill
}

// letIn names a mirror at every node, and restarts them.
func (w *world) letIn(key protocol.PublicKey) {
	w.Stop()
	for _, n := range w.Nodes {
		n.Config.Mirrors = map[protocol.PublicKey]string{key: w.mirrorAddress()}
		w.check(n.SaveConfig())
	}
	w.restart()
}

func (w *world) mirrorLag() float64 {
	response := fixture.Must(http.Get(w.Nodes[0].AdminURL() + "/metrics"))
	defer response.Body.Close()
	found := regexp.MustCompile(`tallyline_mirror_lag_seconds{.*} (.*)`).FindSubmatch(fixture.Must(io.ReadAll(response.Body)))
	return fixture.Must(strconv.ParseFloat(string(found[1]), 64))
}

func TestLong_AMirrorIsLetInKilledAuditedAndRestored(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.letIn(fixture.Public("another mirror"))
	key, kill := w.startMirror()
	shop := w.member("shop", "0")
	w.member("farm", "100", "phone")
	w.eventually("the lag to show", func() bool { return w.mirrorLag() > 3 })
	w.equal("the blocks of a mirror that is not let in", w.operate(0, "tallyline-node backup --no-key --dir mirror --to nothing").Height, 0)

	w.letIn(key)
	for range 2 {
		kill()
		w.do("pay --device phone %s 7.00", shop)
		w.do("sync --device phone")
		missed := w.mirrorLag()
		w.eventually("the lag to show", func() bool { return w.mirrorLag() > missed+1 })
		_, kill = w.startMirror()
		w.eventually("the mirror to catch up", func() bool { return w.mirrorLag() == 0 })
	}
	w.operate(0, "tallyline-node backup --no-key --dir mirror --to copy")
	kill()
	for _, dir := range []string{"mirror", "copy"} {
		w.equal("the spends in the "+dir, w.operate(0, "tallyline-node audit --dir %s --charter %s", dir, w.CharterFile()).Spends, 2)
	}

	const restore = "tallyline-node restore --from mirror --dir %s"
	w.says(w.operate(1, restore, "keyless").Message, "node.key")
	w.says(w.operate(1, restore, w.Nodes[0].Dir).Message, "a node has run in")
	w.says(w.operate(1, "tallyline-node backup --follow --charter %s --to %s", w.CharterFile(), w.Nodes[0].Dir).Message, "secret key")
	w.operate(2, "tallyline-node backup --follow --to mirror")
	w.check(w.Nodes[0].Wipe())
	w.operate(0, restore, w.Nodes[0].Dir)
	w.equal("the restored spends", w.operate(0, "tallyline-node audit --dir %s", w.Nodes[0].Dir).Spends, 2)
	w.check(w.Nodes[0].Start())
	w.waitReady(w.Nodes[:1])
}
