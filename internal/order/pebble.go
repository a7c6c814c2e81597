package order

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	dbm "github.com/cometbft/cometbft-db"
)

// pebbleDB puts CometBFT's block store on Pebble.
type pebbleDB struct {
	dbm.DB // the block store uses no more than what follows
	db     *pebble.DB
}

func openPebble(dir string) (dbm.DB, error) {
	db, err := pebble.Open(dir, &pebble.Options{MemTableSize: 128 << 20})
	return pebbleDB{db: db}, err
}

func (p pebbleDB) Get(key []byte) ([]byte, error) {
	value, closer, err := p.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (p pebbleDB) Set(key, value []byte) error     { return p.db.Set(key, value, pebble.NoSync) }
func (p pebbleDB) SetSync(key, value []byte) error { return p.db.Set(key, value, pebble.Sync) }
func (p pebbleDB) NewBatch() dbm.Batch             { return pebbleBatch{p.db.NewBatch()} }
func (p pebbleDB) Close() error                    { return p.db.Close() }

type pebbleBatch struct{ batch *pebble.Batch }

func (b pebbleBatch) Set(key, value []byte) error { return b.batch.Set(key, value, nil) }
func (b pebbleBatch) Delete(key []byte) error     { return b.batch.Delete(key, nil) }
func (b pebbleBatch) Write() error                { return b.batch.Commit(pebble.NoSync) }
func (b pebbleBatch) WriteSync() error            { return b.batch.Commit(pebble.Sync) }
func (b pebbleBatch) Close() error                { return b.batch.Close() }
