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
