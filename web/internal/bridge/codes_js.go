package bridge

import (
	"context"
	"encoding/json"
	"image"

	"ferrowmere.coop/tallyline/internal/qr"
)

// codeMethods serve web/static/common/qr.js and camera.js.
func codeMethods() map[string]Method {
	var collector qr.Collector
	findCode := func(args, grey []byte) (any, error) {
		var size struct{ Width int }
		if err := json.Unmarshal(args, &size); err != nil {
			return nil, err
		}
		picture := &image.Gray{Pix: grey, Stride: size.Width, Rect: image.Rect(0, 0, size.Width, len(grey)/size.Width)}
		if frame, found := qr.Find(picture); found {
			return collector.Add(frame), nil
		}
		return qr.Progress{}, nil
	}
	return map[string]Method{"drawCode": Func(drawCode), "findCode": findCode}
}

type frameOf struct {
	Text  string
	Frame int
}

type drawnFrame struct {
	qr.Symbol
	Frames int `json:"frames"`
}

// drawCode draws one frame at a time, so that a long receipt starts to show at once.
func drawCode(_ context.Context, wanted frameOf) (drawnFrame, error) {
	frames := qr.Split(wanted.Text)
	symbol, err := qr.Draw(frames[wanted.Frame])
	return drawnFrame{symbol, len(frames)}, err
}
