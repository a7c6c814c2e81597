package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
)

const (
	accounts = 300_000
	payers   = 2000 // few enough for the library's cache of keys to hold them all
	limit    = 1 << 40
)

// A payment is its payer, payee, amount and serial number, four bytes each, then
// a signature. Payment n of node i has the serial number n*nodes+i.
type payment []byte

const signedBytes = 16

func (p payment) field(i int) int { return int(binary.LittleEndian.Uint32(p[4*i:])) }

func payerKeys() (keys []ed25519.PrivKey) {
	for i := range payers {
		keys = append(keys, ed25519.GenPrivKeyFromSecret(fmt.Append(nil, "payer ", i)))
	}
	return keys
}

func signPayments(keys []ed25519.PrivKey) []payment {
	payments := make([]payment, offered()/nodes)
	var signing sync.WaitGroup
	for first := 0; first < len(payments); first += 4096 {
		signing.Go(func() {
			for n := first; n < min(first+4096, len(payments)); n++ {
				payer := rand.N(payers)
				var p []byte
				for _, v := range []int{payer, int(accounts * math.Pow(rand.Float64(), 3)), 1 + rand.N(400), n*nodes + *index} {
					p = binary.LittleEndian.AppendUint32(p, uint32(v))
				}
				signature, err := keys[payer].Sign(p)
				check(err)
				payments[n] = append(p, signature...)
			}
		})
	}
	signing.Wait()
	return payments
}

func due(serial int) time.Time {
	return time.UnixMilli(*start).Add(time.Duration(serial) * time.Second / time.Duration(*rate))
}

// bank is the application: balances in memory, and each payment once.
type bank struct {
	abci.BaseApplication
	keys     []ed25519.PrivKey
	balances [accounts]int
	paid     []bool

	mu    sync.Mutex
	tally tally
}

func (b *bank) FinalizeBlock(_ context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	var verifying sync.WaitGroup
	for batch := range slices.Chunk(block.Txs, 128) {
		verifying.Go(func() { b.verify(batch) })
	}
	verifying.Wait()

	b.mu.Lock()
	defer b.mu.Unlock()
	now, results := time.Now(), make([]*abci.ExecTxResult, len(block.Txs))
	for i, tx := range block.Txs {
		results[i] = new(abci.ExecTxResult)
		p := payment(tx)
		payer, payee, amount, serial := p.field(0), p.field(1), p.field(2), p.field(3)
		if b.paid[serial] || b.balances[payer]+limit < amount {
			continue
		}
		b.paid[serial] = true
		b.balances[payer] -= amount
		b.balances[payee] += amount
		if serial%nodes == *index {
			b.tally.WaitsMS = append(b.tally.WaitsMS, float32(now.Sub(due(serial)).Seconds()*1000))
			b.tally.Last = now.Sub(due(0)).Seconds()
		}
	}
	return &abci.ResponseFinalizeBlock{TxResults: results}, nil
}

func (b *bank) verify(txs [][]byte) {
	batch := ed25519.NewBatchVerifier()
	for _, tx := range txs {
		check(batch.Add(b.keys[payment(tx).field(0)].PubKey(), tx[:signedBytes], tx[signedBytes:]))
	}
	if ok, _ := batch.Verify(); !ok {
		check(fmt.Errorf("a payment's signature is bad"))
	}
}
