package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/store"
)

func TestAnAuditTellsOfOpeningBalancesWhoseDebtsCameBeforeItsPeriod(t *testing.T) {
	var text strings.Builder
	audited{OK: true, Findings: store.Findings{OpeningCredits: 60_00}}.Text(&text)
	require.Contains(t, text.String(), "60.00 above")
}

func TestAnAuditCountsOneOfAnythingInTheSingular(t *testing.T) {
	var text strings.Builder
	audited{Findings: store.Findings{Height: 1, Spends: 1, Certificates: 1, Certified: 1}}.Text(&text)
	require.Equal(t, "Replayed 1 block with 1 spend, proved up to block 1 by 1 certificate.\n", text.String())
}
