package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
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

func TestAlertsGoToWhomTheyShould(t *testing.T) {
	testbin.Need(t, "amtool")
	const route = "config routes test --config.file=../deploy/alertmanager.yml --verify.receivers="
	for _, args := range []string{"check-config ../deploy/alertmanager.yml", route + "pager-and-mail severity=page", route + "mail severity=warn"} {
		if out, err := exec.Command("amtool", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Errorf("amtool %s: %v\n%s", args, err, out)
		}
	}
}

// A prometheus is the real server's address.
type prometheus string

// startPrometheus watches one node with the shipped files, on a quicker clock, and pages a URL.
func (w *world) startPrometheus(node *local.Node, pager string) prometheus {
	w.check(os.CopyFS(w.work, os.DirFS("../deploy")))
	address, alertmanager := fmt.Sprint("127.0.0.1:", w.Port), fmt.Sprint("127.0.0.1:", w.Port+98)
	adapt := strings.NewReplacer(
		"15s", "1s", "30s", "1s", "[2m]", "[4s]", "group_interval: 5m", "group_interval: 1s",
		"0.1 * tallyline_disk_size_bytes", "0.001 * tallyline_disk_size_bytes", // this machine's disk may truly be nine-tenths full
		"14 * 86400", "14", `"total"}[5m]`, `"total"}[4s]`, // or a disk that others are filling, or one starved sync, would outlast the test
		"127.0.0.1:7403", node.Config.Listen.Admin, "127.0.0.1:9093", alertmanager,
		"https://pager.example.org", pager, "    email_configs: [*mail]\n", "", "mail.example.org:587", "127.0.0.1:1")
	for _, file := range []string{"prometheus.yml", "alerts.yml", "alertmanager.yml"} {
		w.write(file, adapt.Replace(w.read(file)))
	}
	w.serve("prometheus-alertmanager", "--config.file=alertmanager.yml", "--storage.path=silences", "--cluster.listen-address=", "--web.listen-address="+alertmanager)
	w.serve("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--rules.alert.resend-delay=1s", "--web.listen-address="+address)
	return prometheus(address)
}

func (w *world) serve(program string, args ...string) {
	server := exec.CommandContext(w.Context(), program, args...)
	server.Dir = w.work
	w.check(server.Start())
	w.Cleanup(func() { _ = server.Wait() }) // The test's end has killed it.
}

// startPager returns a URL for Alertmanager, and whether the last that came there of an alert was a status.
func (w *world) startPager() (url string, told func(alert, status string) bool) {
	var latest sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var page struct {
			Status      string
			GroupLabels struct{ Alertname string }
		}
		if json.NewDecoder(r.Body).Decode(&page) == nil {
			latest.Store(page.GroupLabels.Alertname, page.Status)
		}
	}))
	w.Cleanup(server.Close)
	return server.URL, func(alert, status string) bool {
		last, _ := latest.Load(alert)
		return last == status
	}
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

func TestLong_PrometheusFillsTheDashboardAndPagesForALostQuorum(t *testing.T) {
	testbin.Need(t, "prometheus")
	testbin.Need(t, "prometheus-alertmanager")
	w := ownWorld(t, local.Spec{Nodes: 4})
	key, _ := w.startMirror()
	w.letIn(key)
	pager, told := w.startPager()
	p := w.startPrometheus(w.Nodes[0], pager)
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

	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(w.read("alerts.yml"), -1) {
		w.eventually(alert[1]+" to clear", func() bool { return !p.finds(fmt.Sprintf(`ALERTS{alertname=%q}`, alert[1])) })
	}
	w.eventually("calm", func() bool { return !p.finds(`ALERTS`) })
	w.Nodes[3].Kill()
	w.eventually("the dead peer's name, and a page", func() bool {
		return p.finds(fmt.Sprintf(`ALERTS{alertname="PeerDown",peer=%q}`, w.Roster.Charter.Nodes[3].Name)) && told("QuorumAtRisk", "firing")
	})
	w.Nodes[0].Kill()
	w.Nodes[2].Kill()
	w.eventually("the watched node to be missed", func() bool { return p.finds(`ALERTS{alertname="NodeDown"}`) })
	w.check(w.Nodes[0].Start())
	w.eventually("a page from a node that started with no quorum", func() bool { return told("QuorumLost", "firing") })
	w.restart()
	w.eventually("the all-clear", func() bool { return told("QuorumLost", "resolved") })
}

func TestHledgerAgreesWithTheCommitteesBalances(t *testing.T) {
	testbin.Need(t, "hledger")
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 8 * time.Second})
	w.do("reserve fund STEWARD 1000.00")
	shop := w.member("shop;a:b", "0")
	farm := w.member("farm", "100.00", "lost")
	w.do("sync --device lost --want 100.00")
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
