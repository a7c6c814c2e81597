// Chooses the language when the page loads: the member's own choice, or else the browser's.

import english from "./languages/en.js";

/** Each language, by its own name. Its words are in languages/TAG.js. */
export const languages = {
  en: "English",
  es: "Español",
};

const wishes = [localStorage.getItem("language"), ...navigator.languages.map((tag) => tag.split("-")[0])];

export const language = wishes.find((tag) => Object.hasOwn(languages, tag)) ?? "en";

/** English stands in for whatever a translation lacks. */
function filledIn(words, fallback) {
  if (fallback?.constructor !== Object) return words ?? fallback;
  return Object.fromEntries(Object.entries(fallback).map(([key, value]) => [key, filledIn(words?.[key], value)]));
}

/** @type {Words<typeof english>} */
export const t = language === "en" ? english : filledIn((await import(`./languages/${language}.js`)).default, english);

Object.assign(document.documentElement, { lang: language, dir: t.direction });

export function chooseLanguage(tag) {
  localStorage.setItem("language", tag);
  location.reload();
}
