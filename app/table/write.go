package table

import (
	"io"

	"ferrowmere.coop/tallyline/app/table/sheet"
)

// Day is sheet.Day.
type Day = sheet.Day

// NewWriter is sheet.NewWriter.
func NewWriter(w io.Writer, headings ...string) *sheet.Writer { return sheet.NewWriter(w, headings...) }
