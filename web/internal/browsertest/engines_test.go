package browsertest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// The events are those that WebKit sends as it opens the wallet. The old page takes a call, and is gone before it answers.
func TestWebKitsControlFollowsTheTabToItsNewPage(t *testing.T) {
	const (
		old         = `{"method":"Target.targetCreated","params":{"targetInfo":{"targetId":"page-8","type":"page"}}}`
		provisional = `{"method":"Target.targetCreated","params":{"targetInfo":{"targetId":"page-14","type":"page","isProvisional":true}}}`
		committed   = `{"method":"Target.didCommitProvisionalTarget","params":{"oldTargetId":"page-8","newTargetId":"page-14"}}`
		destroyed   = `{"method":"Target.targetDestroyed","params":{"targetId":"page-8"}}`
	)
	for name, announced := range map[string][]string{"the old page first": {old, provisional}, "the new page first": {provisional, old}} {
		t.Run(name, func(t *testing.T) {
			answers := [][]string{
				append(announced, `{"id":1,"result":{}}`),
				{`{"id":3,"result":{}}`, committed, destroyed},
				{`{"id":5,"result":{}}`, toJSON(map[string]any{"params": map[string]any{"message": `{"id":4,"result":{"result":{"value":"here"}}}`}})},
			}
			called := make(chan string, len(answers))
			browser := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				socket, err := new(websocket.Upgrader).Upgrade(w, r, nil)
				if err != nil {
					return
				}
				defer socket.Close()
				for _, messages := range answers {
					var call struct{ Params struct{ TargetID string } }
					socket.ReadJSON(&call)
					called <- call.Params.TargetID
					for _, text := range messages {
						socket.WriteMessage(websocket.TextMessage, []byte(text))
					}
				}
			}))
			defer browser.Close()

			c, reply := dialControl(t, strings.Replace(browser.URL, "http", "ws", 1)), evaluated{}
			c.call("Target.setPauseOnStart", nil, new(any))
			require.ErrorContains(t, c.callPage("Runtime.evaluate", nil, &reply), "taken over")
			require.NoError(t, c.callPage("Runtime.evaluate", nil, &reply))
			require.Equal(t, []string{"", "page-8", "page-14", "here"}, []string{<-called, <-called, <-called, reply.Result.Value})
		})
	}
}
