package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

func TestInstalledProgramsStartACommitteeWithItsWallet(t *testing.T) {
	w, port := emptyWorld(t)
	if os.Getenv("TALLYLINE_TEST_BIN") == "" {
		t.Skip("this installs what make has built; run it with make test")
	}
	// Other tests are using bin/, so it is not built again.
	if out, err := exec.Command(testbin.Need(t, "make"), "-C", "..", "--assume-old=build", "install", "PREFIX="+w.path("far away")).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	up := exec.Command(w.path("far away/bin/tallyline-node"), "up", "--dir", "coop", "--nodes", "4", "--no-demo", "--port", fmt.Sprint(port))
	up.Dir, up.Env = w.work, []string{}
	printed := bufio.NewReader(fixture.Must(up.StdoutPipe()))
	w.check(up.Start())
	defer up.Wait()
	defer up.Process.Signal(syscall.SIGTERM)
	w.says(fixture.Must(printed.ReadString('\n')), "ready")

	wallet := fixture.Must(http.Get(fmt.Sprintf("http://127.0.0.1:%d/wallet.wasm", port)))
	defer wallet.Body.Close()
	w.equal("the wallet is served", strings.HasPrefix(string(fixture.Must(io.ReadAll(wallet.Body))), "\x00asm"), true)
	open := exec.Command(w.path("far away/bin/tallyline"), strings.Fields("account open --charter coop/charter.json --key coop/steward.key --name Ada --limit 5 --recovery ada.key")...)
	open.Dir = w.work
	w.says(string(fixture.Must(open.Output())), "Opened account")
}
