package fleet

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/protocol"
)

// A Result is what some devices saw.
type Result struct {
	Ledger protocol.Hash
	Record *record.Record
	Tally  *tally.Tally
}

// Merge joins the results of one run's workers or shards.
func Merge(parts ...*Result) (*Result, error) {
	all := &Result{Ledger: parts[0].Ledger, Tally: tally.New(len(parts[0].Tally.Events) - 1)}
	var records []*record.Record
	for _, part := range parts {
		if part.Ledger != all.Ledger || len(part.Tally.Events) != len(all.Tally.Events) {
			return nil, errors.New("the records are from different runs")
		}
		all.Tally.Add(part.Tally)
		records = append(records, part.Record)
	}
	var err error
	all.Record, err = record.Merge(records...)
	return all, err
}

// Save writes the result to a file.
func (r *Result) Save(path string) error {
	return disk.Replace(disk.OS, path, func(w io.Writer) error {
		zipped := gzip.NewWriter(w)
		return errors.Join(gob.NewEncoder(zipped).Encode(r), zipped.Close())
	})
}

// LoadResults reads and merges what Save wrote.
func LoadResults(paths []string) (*Result, error) {
	parts := make([]*Result, len(paths))
	for i, path := range paths {
		parts[i] = new(Result)
		if err := parts[i].load(path); err != nil {
			return nil, fmt.Errorf("reading the record %s: %w", path, err)
		}
	}
	return Merge(parts...)
}

func (r *Result) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return gob.NewDecoder(unzipped).Decode(r)
}
