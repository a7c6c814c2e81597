package table

import (
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// These are the closed lists of words by which a file says what its numbers are.
var (
	// scaleWords name a part or a multiple of a unit.
	scaleWords = protocol.Words("cent cents eurocent eurocents centavo centavos céntimo céntimos centésimos centime centimes centesimi centen pence penny pennies paise paisa " +
		"kobo pesewas ngwee tambala satang piastres piasters kuruş grosz grosze groszy groszach rappen kopeks kopecks kopeken копейки копеек копейках коп stotinki agorot millimes " +
		"subunit subunits tenths hundred hundreds hundredths thou thous 千 万 萬 thousand lacs thousands thousandths million millions billions lakh lakhs crore crores 000s " +
		"millones millares milliers milhares milhões migliaia milioni tausend tausende millionen tsd duizend duizenden tys tysiącach тыс тысячах млн")
	// A word of scale is a unit after one of inWords, and is none after one of noUnitAfter.
	inWords     = protocol.Words("in en em w в")
	noUnitAfter = protocol.Words("per and few mr mrs ms miss")
	// printWords say how some amounts are printed, and not what they are in.
	printWords = protocol.Words("brackets parentheses red bold italics")
	// ownUnits are what cooperatives call their unit, and short forms that name a currency only where a unit is expected.
	ownUnits = protocol.Words("tally tallies points puntos punkte lets taler acorns bobbins talents talente tly fmc kshs ushs tshs shs r n rm bs q fr ft tl")
	// unitWords and remarkWords are all that a heading may say in brackets, besides a date and a unit. A remark might turn the sign of a balance.
	unitWords   = protocol.Words("in en em unit units unidades unités closing us sterling whole credit credits créditos as at of on de current optional required rounded")
	remarkWords = protocol.Words("net neto gross bruto new to be pay for total due paid payable wage wages salary max maximum before after incl including excl excluding tax vat " +
		"deductions week weekly month monthly ending agreed approved final actual fortnightly see note do not edit")
	// unitHeadings are those of a column that may name each row's unit.
	unitHeadings = strings.Split("currency|currency code|ccy|cur|curr|moneda|divisa|devise|unit|units|unidad|scale", "|")

	// totalWords mark a row as a total, by themselves or with some of the totalledWords.
	totalWords    = protocol.Words("total totals totales subtotal subtotals totaal totale totalt totaux sum summe gesamt gesamtsumme zwischensumme итого всего 合計 合计 小計 小计")
	totalledWords = protocol.Words("grand general sub sous overall of for to the all amount amounts wages pay paid payable due limit limits members")

	// laterWords say that a column takes the place of another, and earlierWords that it does not.
	laterWords   = protocol.Words("new final closing ending forward revised corrected adjusted updated proposed approved agreed amended nuevo")
	earlierWords = protocol.Words("old previous prior opening beginning starting initial gross basic anterior inicial bruto used unused left remaining available ytd daily requested running period")
)
