// Numbers and dates in an app's language, as the reader's region writes them.

export function formats(language) {
  const locale = navigator.languages.find((tag) => tag.startsWith(language)) ?? language;
  const twoPlaces = new Intl.NumberFormat(locale, { minimumFractionDigits: 2 });
  return {
    /** Formats minor units from their digits, so that no amount is ever rounded. */
    money: (minor) => twoPlaces.format(`${minor}e-2`).replace("-", "−"),
    count: new Intl.NumberFormat(locale, { maximumFractionDigits: 1 }).format,
    dates: (options) => new Intl.DateTimeFormat(locale, options).format,
  };
}
