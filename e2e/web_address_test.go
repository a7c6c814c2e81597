package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
)

func TestStatusAndTheMetricsShowAWebAddressThatIsDead(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.awaitSurvey("all web addresses to answer", func(s survey) bool { return s.WebAnswering == 4 })
	for _, node := range w.Nodes[2:] {
		node.Stop()
		node.Config.Listen.Web = ""
		w.check(node.SaveConfig())
		w.restart()
	}
	s := w.awaitSurvey("all to vote", func(s survey) bool { return s.Voting == 4 && s.WebAnswering == 2 })
	cards := w.Roster.Committee().Nodes
	w.says(strings.Join(s.Warnings, " "), "wallets cannot reach "+cards[3].Name, "need 3 web addresses that answer, and have 2")
	w.eventually("the gauges", func() bool {
		response, err := http.Get(w.Nodes[0].AdminURL() + "/metrics")
		w.check(err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return strings.Contains(string(text), `tallyline_web_up{node="`+cards[1].Name+`"} 1`) && strings.Contains(string(text), `tallyline_web_up{node="`+cards[3].Name+`"} 0`)
	})
}

func TestStatusSaysWhenBrowsersWouldRefuseAWebCertificate(t *testing.T) {
	w := foundedWorld(t) // whose certificate is from no authority
	w.awaitSurvey("a warning", func(s survey) bool {
		return s.WebAnswering == 0 && strings.Contains(strings.Join(s.Warnings, " "), "x509:")
	})
	status := w.program("tallyline-node status --charter charter.json")
	w.awaitAllVoting()
	w.check(status.Run()) // Devices that are not browsers can still sync.
}
