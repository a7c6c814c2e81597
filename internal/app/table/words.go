package table

import "ferrowmere.coop/tallyline/protocol"

// These are the words by which a file says what its numbers are.
var (
	// timeWords and measureWords name a quantity that is not money.
	timeWords    = protocol.Words("hours hour hrs hr days weeks months shifts nights horas días semanas meses heures jours stunden tage giorni dias uren godziny часы")
	measureWords = protocol.Words("minutes mins qty quantity pcs pieces items dozen dozens percent bags boxes crates sacks bales trays bottles jars cartons packs bunches bundles loaves metres gallons " +
		"kg kilos grams lb lbs tonnes tons litres liters km acres hectares cantidad quantité menge anzahl")
	// countedWords name goods that are sold by the piece.
	countedWords = protocol.Words("eggs goats hens chickens chicks ducks geese rabbits lambs sheep pigs piglets calves cows cabbages melons cheeses cakes meals tickets")
	// codeWords head a column that numbers or counts things.
	codeWords = protocol.Words("no nr num number id code memberno plot invoice order factura rechnung facture age count shares número nº nummer")
	// sumWords head a column of money.
	sumWords = protocol.Words("amount limit balance rate price gross net tax vat deduction deductions bonus advance overtime fee fees dues total basic allowance pension ytd " +
		"importe límite saldo tarifa precio bruto neto iva brut taux brutto netto steuer")
	addressWords = protocol.Words("address address1 street dirección domicilio adresse anschrift endereço indirizzo adres")
	// noteWords head a column that may hold anything, and that is often left off the end of a row.
	noteWords = protocol.Words("ref reference note notes memo comment comments remark remarks description details referencia concepto nota notas")

	// scaleWords name a part or a multiple of a unit.
	scaleWords = protocol.Words("cent cents eurocent eurocents centavo centavos céntimo céntimos centésimos centime centimes centesimi centen pence penny pennies paise paisa " +
		"kobo pesewas ngwee tambala satang piastres piasters kuruş grosz grosze groszy groszach rappen kopeks kopecks kopeken копейки копеек копейках коп stotinki agorot millimes " +
		"subunit subunits tenths hundred hundreds hundredths thou thous 千 万 萬 thousand lacs thousands thousandths million millions billions lakh lakhs crore crores 000s " +
		"millones millares milliers milhares milhões migliaia milioni tausend tausende millionen tsd duizend duizenden tys tysiącach тыс тысячах млн")
	// shortScales do so only where a unit is expected, since they are also names, initials or plain words.
	shortScales = protocol.Words("c ct cts ctvs p gbx zac gr k m mn mln mm mio bn mil mille miles mila ribu juta elfu tens minor smallest " +
		"sen senti sente santim fen fils öre øre bani thebe tiyin fillér haléře")
	// multipleWords do so only beside a unit.
	multipleWords = protocol.Words("10 100 1000 10000 100000 1000000 000 half dozen dozens")
	// ownUnits are what cooperatives call their unit, and short forms that name a currency only where a unit is expected.
	ownUnits = protocol.Words("tally tallies points puntos punkte lets taler acorns bobbins talents talente tly fmc kshs ushs tshs shs r n rm bs q fr ft tl")
	// styleWords say how figures are printed.
	styleWords = protocol.Words("brackets parentheses red bold italics")
	// unitWords and remarkWords are all that a heading may say in brackets, besides a date and a unit. A remark might turn the sign of a balance.
	unitWords   = protocol.Words("in en em unit units unidades unités closing us sterling whole credit credits créditos as at of on de current optional required rounded")
	remarkWords = protocol.Words("net neto gross bruto new to be pay for total due paid payable wage wages salary max maximum before after incl including excl excluding tax vat " +
		"deductions week weekly month monthly ending agreed approved final actual fortnightly see note do not edit")
	// leadWords come before a unit.
	leadWords = protocol.Words("in en em w в are as of unit units currency amount amounts figures values sums limit limits balance balances wages pay payroll")
	// labelWords come before a number in a title.
	labelWords = protocol.Words("page sheet week period year version rev at total count members rows from payer tel phone página semana seite woche")
)
