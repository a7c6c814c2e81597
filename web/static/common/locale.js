// Numbers and dates in an app's language, as the reader's region writes them.

export function formats(language) {
  const locale = navigator.languages.find((tag) => tag.startsWith(language)) ?? language;
  const twoPlaces = (signDisplay) => new Intl.NumberFormat(locale, { minimumFractionDigits: 2, signDisplay });
  const [plain, signed] = [twoPlaces("negative"), twoPlaces("always")];
  return {
    /** Formats minor units from their digits, so that no amount is ever rounded. With "+", one above zero has its sign too. */
    money: (minor, sign) => (sign === "+" ? signed : plain).format(/** @type {`${number}`} */ (`${minor}e-2`)).replace("-", "−"),
    count: new Intl.NumberFormat(locale, { maximumFractionDigits: 1 }).format,
    percent: new Intl.NumberFormat(locale, { style: "percent" }).format,
    dates: (options) => new Intl.DateTimeFormat(locale, options).format,
  };
}

/** Makes `plural(count, forms)`. A form is keyed by an exact count, or by one of the language's categories; # stands for the count. */
export function plurals(language) {
  const rules = new Intl.PluralRules(language);
  return (count, forms) => (forms[count] ?? forms[rules.select(count)] ?? forms.other).replace("#", formats(language).count(count));
}
