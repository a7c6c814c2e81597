// Starts the console, and decides which screen an address shows.

import { start } from "../common/core.js";
import { watchNodes } from "./health.js";
import { books } from "./screens/books.js";
import { bylaws } from "./screens/bylaws.js";
import { cheating, proof } from "./screens/cheating.js";
import { cooperative } from "./screens/cooperative.js";
import { member } from "./screens/member.js";
import { importMembers, invite, limits, members } from "./screens/members.js";
import { nodes } from "./screens/nodes.js";
import { order, orders } from "./screens/orders.js";
import { overview } from "./screens/overview.js";
import { reports } from "./screens/reports.js";
import { reserve } from "./screens/reserve.js";
import { present, session, signIn } from "./shell.js";
import { language } from "./strings.js";

const routes = { bylaws, cheating, cooperative, import: importMembers, invite, limits, member, members, nodes, order, orders, proof, reports, reserve };
const clerkRoutes = { import: importMembers, order, orders };

function route() {
  const [name, argument] = location.hash.slice(1).split("/");
  const [screens, first] = session.books ? [{}, books] : session.clerk ? [clerkRoutes, invite] : [routes, overview];
  present(Object.hasOwn(screens, name) ? screens[name] : first, argument);
}

document.documentElement.lang = language;
start("console");
watchNodes();
await signIn();
route();
addEventListener("hashchange", route);
