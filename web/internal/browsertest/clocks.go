package browsertest

import (
	"fmt"
	"time"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"
)

// evenRests takes the chance out of the wallet's rests between syncs. A routine one is then 60 s, where it could be as long as a wait's patience.
const evenRests = `{
	const random = Math.random;
	Math.random = () => (new Error().stack.includes("/wallet/sync.js") ? 0.5 : random());
}`

// AtMidday moves the phone to a time zone in which it is now about noon, so that its "today" outlasts the test.
func (b *Browser) AtMidday() {
	b.t.Helper()
	b.zone = fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12) // these names count westwards
	for _, p := range b.pages {
		p.tellZone()
	}
}

func (p *Page) tellZone() {
	p.t.Helper()
	if zone := p.browser.zone; zone != "" {
		require.NoError(p.t, proto.EmulationSetTimezoneOverride{TimezoneID: zone}.Call(p.tab))
	}
}
