package lab

import (
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/lab/fleet"
)

// PlayShard plays some of a workload's devices against a committee that
// someone else runs. Once they are ready it calls start for time 0; the start of 1970 means at once.
func PlayShard(ctx context.Context, o fleet.Options, start func(context.Context) (time.Time, error), log *slog.Logger) (*fleet.Result, error) {
	crew, err := fleet.Hire(ctx, o)
	if err != nil {
		return nil, err
	}
	defer crew.Dismiss()
	if err := crew.SetUp(ctx, log); err != nil {
		return nil, err
	}
	log.Info("set-up is over")
	zero, err := start(ctx)
	if err != nil {
		return nil, err
	} else if zero.Unix() == 0 {
		zero = time.Now().Add(startDelay)
	}
	// A late shard still runs, and its lateness counts in its waits: the others' records are no use without it.
	early := time.Until(zero).Round(time.Millisecond)
	log.Info("time 0", "in", early)
	if err := crew.Run(ctx, zero); err != nil {
		return nil, err
	}
	result, err := crew.Result(ctx)
	if err == nil && early < 0 {
		result.Tally.Troubles[fmt.Sprintf("shard %d finished its set-up %v after time 0", o.Shard, -early)]++
	}
	return result, err
}

// SaveResult writes a result to a file.
func SaveResult(path string, r *fleet.Result) error {
	return disk.Replace(disk.OS, path, func(w io.Writer) error {
		zipped := gzip.NewWriter(w)
		return errors.Join(gob.NewEncoder(zipped).Encode(r), zipped.Close())
	})
}

// LoadResults reads and merges what SaveResult wrote.
func LoadResults(paths []string) (*fleet.Result, error) {
	parts := make([]*fleet.Result, len(paths))
	for i, path := range paths {
		parts[i] = new(fleet.Result)
		if err := loadResult(path, parts[i]); err != nil {
			return nil, fmt.Errorf("reading the record %s: %w", path, err)
		}
	}
	return fleet.Merge(parts...)
}

func loadResult(path string, r *fleet.Result) error {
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
