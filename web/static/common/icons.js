// Line drawings on a 24-unit grid. They only decorate: words always go with them.

const ring = "M12 3a9 9 0 1 0 0 18a9 9 0 0 0 0-18";

const drawings = {
  alert: "M12 4L2.5 20h19zM12 10v4M12 17v.1",
  back: "M19 12H5M11 6l-6 6l6 6",
  check: "M5 12.5l4.5 4.5L19 7.5",
  clock: `${ring}M12 7.5V12l3 2`,
  copy: "M9 9h11v11H9zM5 15H4V4h11v1",
  cross: "M6 6l12 12M18 6L6 18",
  download: "M12 4v11M7 10.5l5 5l5-5M5 20h14",
  erase: "M9 5h12v14H9l-6-7zM12 9.5l5 5M17 9.5l-5 5",
  globe: `${ring}M3 12h18M12 3c-5 5-5 13 0 18M12 3c5 5 5 13 0 18`,
  home: "M4 11l8-7l8 7v9h-5.5v-6h-5v6H4z",
  image: "M4 5h16v14H4zM4 16l5-5l6 6M14 15l2-2l4 4M15.5 9v.1",
  in: "M17 7L7 17M7 9v8h8",
  info: `${ring}M12 11v5M12 8v.1`,
  key: "M8 11a4.5 4.5 0 1 0 0 9a4.5 4.5 0 0 0 0-9M11.5 12.5L20 4M16.5 7.5l3 3",
  list: "M9 6h11M9 12h11M9 18h11M4.5 6v.1M4.5 12v.1M4.5 18v.1",
  lock: "M5 11h14v9H5zM8 11V8a4 4 0 0 1 8 0v3",
  next: "M9 6l6 6l-6 6",
  offline: "M3 9a13 13 0 0 1 4-2.5M12 5.5A13 13 0 0 1 21 9M7 13.5a7.5 7.5 0 0 1 4.5-2M12 18.5v.1M4 3l16 17",
  out: "M7 17L17 7M9 7h8v8",
  parcel: "M12 3l8 4.5v9L12 21l-8-4.5v-9zM4 7.5l8 4.5l8-4.5M12 12v9",
  pause: "M9 5v14M15 5v14",
  pen: "M4 20l1-4.5L16.5 4L20 7.5L8.5 19zM14 6.5l3.5 3.5",
  people: "M9 4.5a3.5 3.5 0 1 0 0 7a3.5 3.5 0 0 0 0-7M2.5 20a6.5 5.5 0 0 1 13 0M16 4.7a3.5 3.5 0 0 1 0 6.6M18.5 15.3a6 5.5 0 0 1 3 4.7",
  phone: "M8 3h8a1.5 1.5 0 0 1 1.5 1.5v15A1.5 1.5 0 0 1 16 21H8a1.5 1.5 0 0 1-1.5-1.5v-15A1.5 1.5 0 0 1 8 3M11 18h2",
  plus: "M12 5v14M5 12h14",
  print: "M7 8V3h10v5M7 17H4V8h16v9h-3M7 13h10v8H7z",
  pulse: "M3 12h4l3-7l4 14l3-7h4",
  refund: "M9 5L4 10l5 5M4 10h11a5 5 0 0 1 0 10h-3",
  scan: "M3 8V3h5M16 3h5v5M21 16v5h-5M8 21H3v-5",
  settings: "M4 7h9M19 7h1M16 4.5v5M4 17h1M11 17h9M8 14.5v5",
  shield: "M12 3l8 3v6c0 4.5-3.5 7.5-8 9c-4.5-1.5-8-4.5-8-9V6zM8.5 12l2.5 2.5l4.5-5",
  sync: "M4.5 10a7.8 7.8 0 0 1 14.5-1.5M19.5 4v4.5H15M19.5 14A7.8 7.8 0 0 1 5 15.5M4.5 20v-4.5H9",
};

const svg = (name) => document.createElementNS("http://www.w3.org/2000/svg", name);

export function icon(name) {
  const path = svg("path");
  path.setAttribute("d", drawings[name]);
  const picture = svg("svg");
  picture.setAttribute("class", `icon ${name}-icon`);
  picture.setAttribute("viewBox", "0 0 24 24");
  picture.setAttribute("aria-hidden", "true");
  picture.append(path);
  return picture;
}
