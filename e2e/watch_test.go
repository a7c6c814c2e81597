package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/local"
	"ferrowmere.coop/tallyline/internal/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

func TestEachAlertFiresWhenItShouldAndOnlyThen(t *testing.T) {
	testbin.Need(t, "promtool")
	for _, args := range []string{"check config ../deploy/prometheus.yml", "test rules ../deploy/alerts_test.yml"} {
		if out, err := exec.Command("promtool", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}

// A prometheus is the real server's address.
type prometheus string

// startPrometheus watches all of a world's nodes with the shipped files, on a quicker clock.
func (w *world) startPrometheus() prometheus {
	w.check(os.CopyFS(w.work, os.DirFS("../deploy")))
	var targets []string
	for _, node := range w.Nodes {
		targets = append(targets, node.Config.Listen.Admin)
	}
	w.write("prometheus.yml", strings.NewReplacer("15s", "1s", "127.0.0.1:7403", strings.Join(targets, `", "`)).Replace(w.read("prometheus.yml")))
	address := fmt.Sprint("127.0.0.1:", w.Port)
	server := exec.CommandContext(w.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address="+address)
	server.Dir = w.work
	w.check(server.Start())
	w.Cleanup(func() { _ = server.Wait() }) // The test's end has killed it.
	return prometheus(address)
}

// finds reports whether a query is valid and has any result.
func (p prometheus) finds(query string) bool {
	response, err := http.Get("http://" + string(p) + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
}

func TestPrometheusFillsTheDashboardAndSeesAQuorumAtRisk(t *testing.T) {
	testbin.Need(t, "prometheus")
	w := ownWorld(t, local.Spec{Nodes: 4})
	p := w.startPrometheus()
	w.member("farm", "10.00", "phone")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	w.check(json.Unmarshal([]byte(w.read("dashboard.json")), &dashboard))
	queries := regexp.MustCompile(`tallyline_\w+`).FindAllString(w.read("alerts.yml"), -1)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, query := range queries {
		w.eventually("data for "+query, func() bool { return p.finds(query) })
	}

	const alerts = `ALERTS{alertname=~"NodeDown|QuorumAtRisk|NodeBehind"}`
	w.eventually("calm", func() bool { return !p.finds(alerts) })
	w.Nodes[3].Kill()
	w.eventually("both alerts", func() bool {
		return p.finds(`ALERTS{alertname="NodeDown"}`) && p.finds(`ALERTS{alertname="QuorumAtRisk"}`)
	})
}

func TestHledgerAgreesWithTheCommitteesBalances(t *testing.T) {
	testbin.Need(t, "hledger")
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 8 * time.Second})
	w.do("reserve fund STEWARD 1000.00")
	shop := w.member("shop;a:b", "0")
	farm := w.member("farm", "100.00", "lost")
	w.do("pay --device lost %s 70.25 --ref eggs;date:never|x", shop)
	w.do("pay --device lost %s 3.00", protocol.AccountID(999))
	w.do("device add CHARTER --recovery farm.key --device spare")
	w.eventually("an advance", func() bool { return w.do("sync --device spare --want 100.00").Remaining > 0 })
	w.do("sync --device lost")
	w.do("export STEWARD books.journal")
	journal := w.read("books.journal")
	w.says(journal, "advance", "repayment", "bounce")

	hledger := func(file string, args ...string) (string, error) {
		out, err := exec.Command("hledger", append([]string{"--strict", "-f", w.path(file)}, args...)...).CombinedOutput()
		return string(out), err
	}
	balances, err := hledger("books.journal", "balance", "--output-format=csv")
	if err != nil {
		t.Fatalf("%v: %s\n%s", err, balances, journal)
	}
	w.says(balances, fmt.Sprintf(`"members:%s","70.25"`, shop), fmt.Sprintf(`"members:%s","%s"`, farm, protocol.Amount(w.balance("farm").Balance)))

	w.write("cooked.journal", strings.Replace(journal, "70.25", "70.26", 2))
	complaint, _ := hledger("cooked.journal", "check")
	w.says(strings.ToLower(complaint), "balance assertion")
}
