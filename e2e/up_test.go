package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// up runs a small committee in the folder coop until stop is called, and counts its demo accounts.
func (w *world) up(flags string) (demo int, stop func()) {
	w.Helper()
	cmd := w.program("tallyline-node up --dir coop --nodes 4 %s", flags)
	output, err := cmd.StdoutPipe()
	w.check(err)
	w.check(cmd.Start())
	var said struct {
		Ready   bool
		Message string
		Demo    []any
	}
	if w.check(json.NewDecoder(output).Decode(&said)); !said.Ready {
		w.Fatalf("%s: %s", cmd, said.Message)
	}
	return len(said.Demo), func() {
		w.check(cmd.Process.Signal(syscall.SIGTERM))
		w.check(cmd.Wait())
	}
}

func TestUpFoundsNothingOnATakenPortAndDoesNotRunTwice(t *testing.T) {
	w, port := emptyWorld(t)
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+5))
	w.check(err)
	defer taken.Close()
	w.equal("on a taken port", w.operate(1, "tallyline-node up --dir coop --port %d", port).Error, "cannot_listen")

	demo, stop := w.up(fmt.Sprint("--port ", port+50))
	defer stop()
	w.equal("demo accounts", demo, 3)
	w.equal("a second time", w.operate(1, "tallyline-node up --dir coop").Error, "cannot_listen")
	w.write("receipt", w.operate(0, "tallyline pay --device coop/demo/alice 10000313 5").Receipt)
	w.equal("the first demo payment", w.operate(0, "tallyline receive --device coop/demo/carol receipt").Progress, "saved")
	w.operate(0, "tallyline sync --device coop/demo/alice")
}

func TestCommitteeFoundedWithoutADemoNeverGetsOne(t *testing.T) {
	w, port := emptyWorld(t)
	for _, flags := range []string{fmt.Sprint("--no-demo --port ", port), ""} {
		demo, stop := w.up(flags)
		stop()
		w.equal("demo accounts", demo, 0)
	}
}

func TestLong_UpResumesACommitteeFromWhichNodesWereRemoved(t *testing.T) {
	w, port := emptyWorld(t)
	_, stop := w.up(fmt.Sprint("--no-demo --nodes 7 --port ", port))
	w.operate(0, "tallyline committee change --charter coop/charter.json --key coop/steward.key --timeout 100s --remove node4 --remove node5 --remove node6")
	stop()
	_, stop = w.up("--nodes 7")
	stop()
}

func TestUpFoundsAgainAfterAFoundingThatWasCutOffAndRemovesNoOtherKeys(t *testing.T) {
	w, port := emptyWorld(t)
	func() {
		defer func() { _ = recover() }()
		_, _ = local.Create(local.Spec{Dir: w.path("coop"), Port: port, Nodes: 4, Amend: func(*protocol.Charter) { panic("killed") }})
	}()
	_, stop := w.up(fmt.Sprint("--no-demo --port ", port))
	stop()

	w.check(os.Remove(w.path("coop/charter.json")))
	w.equal("without its charter", w.operate(1, "tallyline-node up --dir coop --port %d", port).Error, "file_exists")
	_, err := os.Stat(w.path("coop/nodes/0/node.key"))
	w.check(err)
}
