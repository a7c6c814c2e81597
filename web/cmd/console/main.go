//go:build js

// Command console is the WebAssembly program of the stewards' console.
package main

import (
	"context"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/web/internal/bridge"
	"ferrowmere.coop/tallyline/web/internal/console"
)

func main() {
	c, err := open()
	if err != nil {
		bridge.Fail(err)
		return
	}
	bridge.Serve(map[string]bridge.Method{
		"signIn":     bridge.Func(c.SignIn),
		"health":     bridge.Func(c.Health),
		"checkProof": bridge.Func(c.CheckProof),
		"text":       bridge.OfBytes(table.Text),

		"session":       signedIn(c, console.Steward.Session),
		"overview":      signedIn(c, console.Steward.Overview),
		"find":          signedIn(c, console.Steward.Find),
		"member":        signedIn(c, console.Steward.Member),
		"history":       signedIn(c, console.Steward.History),
		"statement":     signedIn(c, console.Steward.Statement),
		"names":         signedIn(c, console.Steward.Names),
		"reports":       signedIn(c, console.Steward.Reports),
		"report":        signedIn(c, console.Steward.Report),
		"reportCSV":     signedIn(c, console.Steward.ReportCSV),
		"checkImport":   signedIn(c, console.Steward.CheckImport),
		"evidence":      signedIn(c, console.Steward.Evidence),
		"draft":         signedIn(c, console.Steward.Draft),
		"import":        signedIn(c, console.Steward.Import),
		"previewLimits": signedIn(c, console.Steward.PreviewLimits),
		"draftLimits":   signedIn(c, console.Steward.DraftLimits),
		"take":          signedIn(c, console.Steward.Take),
		"papers":        signedIn(c, console.Steward.Papers),
		"review":        signedIn(c, console.Steward.Review),
		"details":       signedIn(c, console.Steward.Details),
		"approve":       signedIn(c, console.Steward.Approve),
		"clerk":         signedIn(c, console.Steward.Clerk),
		"withdraw":      signedIn(c, console.Steward.Withdraw),
		"export":        signedIn(c, console.Steward.Export),
		"books":         signedIn(c, console.Steward.Books),
		"verifyBooks":   signedIn(c, console.Steward.VerifyBooks),
		"isVoid":        signedIn(c, console.Steward.IsVoid),
		"invitations":   signedIn(c, console.Steward.Invitations),
		"discard":       signedIn(c, console.Steward.Discard),
	})
	select {}
}

func signedIn[A, R any](c *console.Console, method func(console.Steward, context.Context, A) (R, error)) bridge.Method {
	return bridge.Func(console.SignedIn(c, method))
}

func open() (*console.Console, error) {
	roster, err := bridge.Roster()
	if err != nil {
		return nil, err
	}
	database, err := bridge.OpenDatabase(fmt.Sprintf("tallyline-console/%s", roster.Ledger))
	if err != nil {
		return nil, err
	}
	return console.Open(roster.FollowText(bridge.Handovers()), bridge.NewTransport(""), database.List("desk"), time.Now), nil
}
