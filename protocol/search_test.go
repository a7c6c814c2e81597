package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	p "ferrowmere.coop/tallyline/protocol"
)

func TestASearchForgivesAccentsCaseAndTheOrderOfWords(t *testing.T) {
	for search, name := range map[string]string{
		"garcia, jose": "José García", "JOSÉ": "Jose\u0301", "lukasz": "Łukasz", "strauss": "Strauß", "obrien": "O’Brien",
		"nguyen dung": "Dũng Nguyễn", "νικος": "ΝΊΚΟΣ", "marie anne": "Anne-Marie", "王": "王",
	} {
		require.True(t, p.HasWords(name, p.Words(search)), search)
		require.Equal(t, p.NameKey(name), p.NameKey(search))
	}
	require.False(t, p.HasWords("José Marsh", p.Words("jose garcia")))
	require.NotEqual(t, p.NameKey("José García"), p.NameKey("Josefa García"))
}
