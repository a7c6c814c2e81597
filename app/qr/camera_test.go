package qr_test

import (
	"image"
	"image/draw"
	"strings"
	"testing"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/app/qr/film"
)

// receipts are as long as those with 10 and 500 unsynced payments.
var receipts = []string{strings.Repeat("tally1", 1700/6), strings.Repeat("tally1", 19000/6)}

func TestNearlyEveryPictureOfAMarketsScenesIsRead(t *testing.T) {
	const pictures = 40
	read := 0
	for seed := range pictures {
		scene, symbol := film.Market(uint64(seed)), film.Showing(receipts[seed%2])(100+seed)
		scene.Lost = 0
		if _, found := qr.Find(scene.Picture(func(int) qr.Symbol { return symbol }, 0)); found {
			read++
		}
	}
	require.GreaterOrEqual(t, read, pictures-1)
}

func TestOnePictureOfARequestIsEnoughEvenInWhiteOnBlack(t *testing.T) {
	for seed := range 8 {
		request := "payto://tallyline/10000119?message=" + strings.Repeat("%C3%B1", 10*seed) + "&name=" + strings.Repeat("card", 74)
		fountain, err := qr.NewFountain(request)
		require.NoError(t, err)
		symbol, err := qr.Draw(fountain.Frame(0))
		require.NoError(t, err)
		scene := film.Market(uint64(seed))
		scene.Lost = 0
		picture := scene.Picture(func(int) qr.Symbol { return symbol }, 0)
		for range 2 {
			frame, _ := qr.FindEitherWay(picture)
			require.Equal(t, request, new(qr.Collector).Add(frame).Text)
			for i := range picture.Pix {
				picture.Pix[i] ^= 0xff
			}
		}
	}
}

func TestAFrameThatTheFilmLosesCannotBeRead(t *testing.T) {
	scene := film.Market(1)
	scene.Lost = 1
	_, found := qr.Find(scene.Picture(film.Showing(receipts[0]), 0))
	require.False(t, found)
}

// The other library also stands in for browsers' own detectors, which must read what we draw.
func TestAnotherLibraryAgreesOnEverySizeOfSymbol(t *testing.T) {
	for version := 1; version <= 40; version++ {
		text := []string{"1234567890123", "HELLO $%", "¡é!"}[version%3]
		hints := map[gozxing.EncodeHintType]any{
			gozxing.EncodeHintType_QR_VERSION: version, gozxing.EncodeHintType_QR_MASK_PATTERN: version % 8, gozxing.EncodeHintType_ERROR_CORRECTION: string("LMQH"[version/3%4]),
		}
		side := 3 * (17 + 4*version + 2*qr.Margin)
		theirs, err := qrcode.NewQRCodeWriter().Encode(text, gozxing.BarcodeFormat_QR_CODE, side, side, hints)
		require.NoError(t, err)
		picture := image.NewGray(theirs.Bounds())
		draw.Draw(picture, picture.Rect, theirs, image.Point{}, draw.Src)
		read, _ := qr.Find(picture)
		require.Equal(t, text, read, "version %d", version)

		text = strings.Repeat("payto:/", 1+version*version/5)
		ours, err := qr.Draw(text)
		require.NoError(t, err)
		require.Equal(t, text, readByTheOther(t, ours))
	}
	fountain, _ := qr.NewFountain(receipts[0])
	ours, _ := qr.Draw(fountain.Frame(9))
	require.Equal(t, fountain.Frame(9), readByTheOther(t, ours))
}

func readByTheOther(t *testing.T, symbol qr.Symbol) string {
	bitmap, err := gozxing.NewBinaryBitmapFromImage(symbol.Image(3))
	require.NoError(t, err)
	result, err := qrcode.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_PURE_BARCODE: true})
	require.NoError(t, err)
	return result.GetText()
}
