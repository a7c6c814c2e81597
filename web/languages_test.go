package web_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// madeUp is English in Arabic letters, with each vowel written twice. It runs from right to left, and is a third longer.
const madeUp = `import english from "./en.js";
const letters = "ابتثجحخدذرزسشصضطظعغفقكلمنه";
const letter = (c) => letters[c.toLowerCase().charCodeAt(0) - 97].repeat(/[aeiou]/i.test(c) ? 2 : 1);
function turn(words) {
	if (typeof words === "string") return words.replace(/[a-z]/gi, letter);
	if (typeof words === "function") return (...args) => turn(words(...args));
	return Array.isArray(words) ? words.map(turn) : Object.fromEntries(Object.entries(words).map(([key, value]) => [key, turn(value)]));
}
export default { ...turn(english), direction: "rtl" };`

// withMadeUpLanguage serves the wallet with one more language, added as docs/wallet.md says.
func withMadeUpLanguage(t *testing.T, c *browsertest.Committee) (origin string) {
	script := func(text []byte) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/javascript")
			w.Write(text)
		}
	}
	response := fixture.Must(http.Get(c.Origin + "/wallet/language.js"))
	defer response.Body.Close()
	list := bytes.Replace(fixture.Must(io.ReadAll(response.Body)), []byte(`en: "English",`), []byte(`en: "English", ar: "مصنوعة",`), 1)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(fixture.Must(url.Parse(c.Origin))))
	mux.Handle("/wallet/language.js", script(list))
	mux.Handle("/wallet/languages/ar.js", script([]byte(madeUp)))
	host := httptest.NewServer(mux)
	t.Cleanup(host.Close)
	return host.URL
}

// word returns what the wallet's language has for a key, such as "home.pay".
func (m *member) word(key string, args ...any) string {
	m.t.Helper()
	return m.Eval(`async (key, args) => {
		const words = key.split(".").reduce((words, part) => words[part], (await import("/wallet/language.js")).t);
		return args ? words(...args) : words;
	}`, key, args)
}

// tour joins in a language, sells, pays and opens each screen that has an address. It calls look on each.
func (m *member) tour(origin, language, tag string, look func(screen string)) {
	press := func(keys ...string) {
		for _, key := range keys {
			m.Press(m.word(key))
		}
	}
	paste := func(text string) {
		press("scan.paste")
		m.Type(m.word("scan.pasteLabel"), text)
		press("next")
	}
	m.Page = m.phone.Open(origin)
	m.Resize(360, 740)
	m.Press("English")
	m.Tick(language)
	m.Press("Save")
	m.Until("the new language", `(tag) => document.documentElement.lang === tag && document.querySelector(".welcome")`, tag)
	look("welcome")
	press("welcome.restore")
	paste(m.key.Text())
	m.See(m.word("join.nameTitle"))
	look("join")
	press("join.start")
	m.See(m.word("link.idle"), m.word("funds.shares.free"))

	tom := m.committee.AddDevice(m.committee.OpenAccount("توم", 20_000_00).Account, "", 15_000_00)
	press("home.getPaid")
	m.Type(m.word("amount"), "12345,60")
	look("till")
	press("till.show", "code.copy")
	m.See(m.word("code.copied"))
	look("request")
	bill := fixture.Must(device.ParseInvoice(m.committee.Roster.Ledger, m.Eval(`() => navigator.clipboard.readText()`)))
	paste(fixture.Must(tom.Pay(bill)).Receipt)
	m.See(m.word("receive.goodDetail"))
	look("paid")
	for _, screen := range []string{"home", "funds", "carry", "history", "takings", "standing", "pay", "payTo", "settings", "signal", "lock", "terms", "invited", "pause", "retire", "addDevice", "install", "bills", "newBill", "regular", "newRegular", "statement", "checkProof", "parcels", "sendParcel", "openReply", "takeParcel"} {
		m.Eval(`(screen) => new Promise((drawn) => { onhashchange = () => setTimeout(drawn, 200); location.hash = screen; })`, screen)
		look(screen)
	}
}

func tourist(t *testing.T, c *browsertest.Committee, name string) *member {
	m := &member{t: t, committee: c, phone: c.NewBrowser(t), key: c.OpenAccount(name, 400_00)}
	m.phone.Grant("durableStorage", "clipboardReadWrite", "clipboardSanitizedWrite")
	return m
}

func TestLong_InALongLanguageFromRightToLeftEveryScreenFitsAndHasNoEnglish(t *testing.T) {
	c := up(t)
	ada := tourist(t, c, "آدا")
	english := regexp.MustCompile(`[A-Za-z]{2,}`)
	ada.tour(withMadeUpLanguage(t, c), "مصنوعة", "ar", func(screen string) {
		ada.Inspect("rtl-" + screen)
		says := ada.Eval(`(name) => [document.body.innerText, ...[...document.querySelectorAll("[aria-label]")].map((e) => e.ariaLabel)].join(" ").replaceAll(name, "")`, c.Roster.Charter.Name)
		require.Empty(t, english.FindAllString(says, -1), screen)
		require.Equal(t, "rtl", ada.Eval(`() => getComputedStyle(document.querySelector("main")).direction`))
	})
	require.Equal(t, "zero one two few many other", ada.Eval(`async () => {
		const plural = (await import("/common/locale.js")).plurals("ar");
		const forms = Object.fromEntries(["zero", "one", "two", "few", "many", "other"].map((form) => [form, form]));
		return [0, 1, 2, 3, 11, 100].map((count) => plural(count, forms)).join(" ");
	}`))
}

func TestLong_InSpanishTheWordsNumbersAndDatesAreSpanishAlsoWithNoSignal(t *testing.T) {
	c := up(t)
	ada := tourist(t, c, "Ada Espino")
	ada.tour(c.Origin, "Español", "es", func(screen string) { ada.Inspect("es-" + screen) })
	ada.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	ada.phone.SetOnline(false)
	ada.Page = ada.phone.Open(c.Origin + "/#takings")
	ada.See("Una venta", "12.345,60")
	ada.Press("El día anterior")
	ada.See("Ninguna venta")
	require.Regexp(t, `^\pL+, \d+ de \pL+`, ada.Text())

	// English would stand in for a missing word, so the screens cannot show that all are there.
	outline := `async (tag) => {
		const list = (words, path) => typeof words === "object"
			? Object.entries(words).flatMap(([key, value]) => list(value, path + "." + key))
			: path + (typeof words === "function" ? "/" + words.length : "");
		return list((await import("/wallet/languages/" + tag + ".js")).default, "t").sort().join("\n");
	}`
	require.Equal(t, ada.Eval(outline, "en"), ada.Eval(outline, "es"))
}
