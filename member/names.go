package member

import (
	"context"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// namePages bounds how long one sync spends on corrected names.
const namePages = 5

// fetchCorrected reads again the names that an update has said to be corrected. Each comes with a page of the statement
// on which its account appears, since there is no directory. What fails is left to the next sync.
func (a Account) fetchCorrected(ctx context.Context, c *client.Client) {
	heights, _ := device.Peek(a.Device, (*sales.Table).Misnamed)
	names := protocol.Names{}
	for pages := 0; len(heights) > 0 && pages < namePages; pages++ {
		top := slices.Max(slices.Collect(maps.Values(heights)))
		var page sales.Page
		if top > 0 {
			var err error
			if page, _, err = c.Lines(ctx, a.Device, sales.Gap{Top: top}); err != nil || len(page.Names) == 0 { // nodes leave names out in a rush
				break
			}
		}
		for account, height := range heights {
			if name := page.Names[account]; name != "" || height == top {
				names[account] = name
				delete(heights, account)
			}
		}
	}
	if len(names) > 0 {
		_ = a.edit(func(t *sales.Table) { t.Rename(names) })
	}
}
