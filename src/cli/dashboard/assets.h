// The files that the dashboard's pages refer to.
#pragma once

#include <string_view>

namespace lazuli::cli {

inline constexpr std::string_view kIcon =
    R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 2 2"><path d="M1 0 2 1 1 2 0 1z" fill="#2b5bc7"/></svg>)";

// Renews the page, unless it is out of sight or some of it is selected.
inline constexpr std::string_view kScript = R"js("use strict";
async function renew() {
  if (!document.hidden && getSelection().isCollapsed) {
    const text = await fetch(location.href).then((reply) => (reply.ok ? reply.text() : null)).catch(() => null);
    document.getElementById("stale").hidden = text !== null;
    const shown = document.querySelector("main");
    const fresh = text && new DOMParser().parseFromString(text, "text/html").querySelector("main");
    if (fresh && !fresh.isEqualNode(shown)) shown.replaceWith(fresh);
  }
  setTimeout(renew, 2000);
}
setTimeout(renew, 2000);
)js";

inline constexpr std::string_view kStyle = R"css(
:root { color-scheme: light dark; --blue: #2b5bc7; --line: #8883; --quiet: #777; }
@media (prefers-color-scheme: dark) { :root { --blue: #7ea6ff; --quiet: #aaa; } }
body { margin: 0; font: 14px/1.45 system-ui, sans-serif; }
header { display: flex; gap: 1rem; align-items: center; padding: .6rem 1.5rem; border-bottom: 1px solid var(--line); }
header a { font-size: 1.2rem; font-weight: 700; }
header form { margin-left: auto; }
input { width: min(18rem, 50vw); padding: .3rem .5rem; font: inherit; }
main { padding: 0 1.5rem 2rem; }
h1 { font-size: 1.3rem; overflow-wrap: anywhere; }
h2 { margin: 1.5rem 0 .4rem; font-size: 1.05rem; }
a { color: var(--blue); text-decoration: none; }
td a, pre, dd { font-family: ui-monospace, monospace; font-size: 13px; }
.scroll { overflow-x: auto; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th { color: var(--quiet); font-size: 11px; letter-spacing: .04em; text-align: left; }
th, td { padding: .25rem 1.2rem .25rem 0; border-bottom: 1px solid var(--line); }
td { max-width: 24rem; overflow: hidden; text-overflow: ellipsis; white-space: nowrap; }
td:last-child { max-width: none; white-space: normal; }
progress { width: 7rem; margin-right: .5rem; accent-color: var(--blue); vertical-align: middle; }
main > progress { width: 100%; }
dl { margin: .4rem 0; }
dl div { display: flex; gap: 1rem; align-items: baseline; break-inside: avoid; }
dt { flex: 0 0 6rem; color: var(--quiet); }
dd, pre { margin: 0; white-space: pre-wrap; overflow-wrap: anywhere; }
pre { padding: .6rem; background: var(--line); }
.columns { columns: 24rem; }
.columns dt { flex-basis: 16rem; }
.quiet, .queued, .held, .cancelled { color: var(--quiet); }
.running { color: var(--blue); }
.saved { color: #23914b; }
.failed, #stale { color: #d9453a; }
.warning { padding: .4rem .7rem; border-left: 3px solid #e0a021; background: #e0a02118; white-space: pre-wrap; }
.timeline { display: grid; grid-template-columns: max-content 1fr; gap: 2px .8rem; align-items: center; font-size: 12px; }
.timeline svg { width: 100%; height: 14px; background: var(--line); }
.timeline svg.threads { height: 64px; }
.axis { display: flex; justify-content: space-between; margin: 0; color: var(--quiet); }
.legend span { margin-right: 1rem; font-size: 12px; }
.legend i { display: inline-block; width: .8em; height: .8em; margin-right: .4em; }
[class^=activity] { fill: currentColor; }
.legend i[class^=activity] { background: currentColor; }
.activity0 { color: #4477dd; }
.activity1 { color: #e69f00; }
.activity2 { color: #009e73; }
.activity3 { color: #cc4f77; }
.activity4 { color: #999; }
)css";

}  // namespace lazuli::cli
