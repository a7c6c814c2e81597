package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// ReadMemos returns a device's account, and its devices' memos as of the same height. It fails with protocol.StaleRequest if one changes meanwhile.
func (c *Client) ReadMemos(ctx context.Context, d *device.Device) (_ *protocol.AccountView, memos []protocol.MemoView, _ error) {
	x, err := c.withSignal(ctx, d, func(x *exchange) error {
		if err := x.look(0); err != nil {
			return err
		}
		view, err := x.view(protocol.Query{Kind: protocol.QueryMemos, Height: x.glimpse.Height})
		if err != nil {
			return err
		}
		for _, memo := range view.Memos {
			if of, _ := DeviceIn(x.glimpse, memo.Device); of.Memo.Number != memo.Number {
				return protocol.StaleRequest.Err()
			}
		}
		memos = view.Memos
		return nil
	})
	return x.glimpse, memos, err
}

// WriteMemo replaces the memo that a view of a device shows, and returns the new one's mark.
// That device is d itself, or a lost one. It fails with protocol.StaleRequest if the view is out of date.
func (c *Client) WriteMemo(ctx context.Context, d *device.Device, of protocol.DeviceView, body []byte) (protocol.MemoMark, error) {
	id := d.Identity()
	memo := protocol.Memo{Device: id.Device, Of: of.Device, Number: of.Memo.Number + 1, Body: body}
	_, err := c.withSignal(ctx, d, func(x *exchange) error {
		a, err := x.ask(Request{Kind: Report, Command: memo.Sign(d.Roster().Ledger, id.Key)})
		if err != nil {
			return err
		}
		return a.Confirmation.Result.Code.Err()
	})
	return protocol.MemoMark{Number: memo.Number, Hash: protocol.MemoHash(body)}, err
}
