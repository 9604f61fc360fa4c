// Refreshes the overview in place, which keeps the scroll positions, the focus and the selection.
export {};

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 4000;

/**
 * @param {Document} page
 * @param {string} selector
 * @returns {HTMLElement}
 */
function getElement(page, selector) {
  const element = page.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`the page has no element ${selector}`);
  return element;
}

/**
 * Makes the content of target equal to that of source, and keeps every node of target that it can.
 * @param {Node} target
 * @param {Node} source
 */
function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (!(target instanceof Element && source instanceof Element)) {
    target.nodeValue = source.nodeValue;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  const sourceChildren = [...source.childNodes];
  for (const surplus of [...target.childNodes].slice(sourceChildren.length)) surplus.remove();
  for (const [index, child] of sourceChildren.entries()) {
    const existing = target.childNodes[index];
    if (!existing) target.append(child);
    else if (existing.nodeName === child.nodeName) updateNode(existing, child);
    else existing.replaceWith(child);
  }
}

const pauseButton = getElement(document, "#pause");
const staleNotice = getElement(document, "#stale");
let isPaused = new URLSearchParams(location.search).has("paused");
let hasFailed = false;
// After a pause the page is old until a refresh succeeds.
let isResuming = false;

function showFreshness() {
  let cause = hasFailed ? "The node does not respond" : "Refreshing";
  if (isPaused) cause = "Paused";
  staleNotice.hidden = !isPaused && !hasFailed && !isResuming;
  staleNotice.textContent = `${cause}. This page shows ${getElement(document, "#time").textContent}.`;
  pauseButton.textContent = isPaused ? "Resume" : "Pause";
}

async function refreshPage() {
  try {
    const response = await fetch("./", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (isPaused) return;
    for (const selector of ["main", "#time"]) updateNode(getElement(document, selector), getElement(page, selector));
    hasFailed = false;
    isResuming = false;
  } catch {
    hasFailed = true;
  }
  showFreshness();
}

pauseButton.hidden = false;
pauseButton.addEventListener("click", () => {
  isResuming = isPaused;
  isPaused = !isPaused;
  showFreshness();
});
showFreshness();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  if (!isPaused) await refreshPage();
}
