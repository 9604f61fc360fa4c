// Lets the testbed run scenario.yaml, and opens its report and the status pages of its restarted nodes in Chromium.
// BULRUSH_SCREENSHOTS names a directory that keeps the screenshots, and BULRUSH_BASE_PORT the first of 25 free ports.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

import { chromium } from "playwright-core";

import { Gate, Network } from "./network.js";

/** @typedef {import("playwright-core").Page} Page */

const VIEWPORTS = { laptop: { width: 1280, height: 800 }, phone: { width: 390, height: 844 } };
const NODE_INDEXES = { honest: 0, wiped: 3, stopped: 4, bomber: 6, archive: 7 };
const MIN_TEXT_HEIGHT_PX = 10;
const TIMEOUT_MS = 120_000;

const basePort = Number(process.env.BULRUSH_BASE_PORT ?? 17100);
const workDirectory = mkdtempSync(join(tmpdir(), "bulrush-browser-"));
const screenshotDirectory = process.env.BULRUSH_SCREENSHOTS ?? workDirectory;
execFileSync("go", ["build", "-o", workDirectory, "../../../cmd/bulrush", "../../../cmd/bulrush-testbed"]);
const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(), args: ["--disable-quic"],
});
const testbed = spawn(join(workDirectory, "bulrush-testbed"), [
  "run", "scenario.yaml", "--out", join(workDirectory, "run"), "--accounts", "50000", "--base-port", String(basePort), "--keep-data",
], { stdio: ["ignore", "inherit", "inherit"] });
const testbedExit = once(testbed, "exit");
const network = new Network(join(workDirectory, "bulrush"), [], basePort);

before(async () => {
  await testbedExit;
  const directory = join(workDirectory, "run", "testbed-data-000", "homes");
  const names = readdirSync(directory).sort();
  network.homes = ["v", "archive"].flatMap((prefix) => names.filter((name) => name.startsWith(prefix))).map((name) => join(directory, name));
  for (const nodeIndex of network.homes.keys()) {
    if (nodeIndex !== NODE_INDEXES.bomber) network.startNode(nodeIndex);
  }
});

after(async () => {
  testbed.kill();
  await Promise.all([testbedExit, browser.close(), network.killNodes()]);
  rmSync(workDirectory, { recursive: true });
});

/**
 * Opens the overview of a node at phone width, once the node listens.
 * @param {number} nodeIndex
 * @returns {Promise<Page>}
 */
async function openOverview(nodeIndex) {
  const url = `http://127.0.0.1:${basePort + 3 * nodeIndex + 1}/`;
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!(await fetch(url).then((response) => response.ok, () => false))) await sleep(200, undefined, { signal });
  const page = await browser.newPage({ viewport: VIEWPORTS.phone });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", assert.ifError);
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} expectedText
 */
async function waitForText(page, selector, expectedText) {
  await page.locator(selector, { hasText: expectedText }).first().waitFor();
}

/**
 * Takes a screenshot at each width, and checks that the page fits and that its text is legible.
 * @param {Page} page
 * @param {string} name
 */
async function checkLayout(page, name) {
  for (const [device, viewport] of Object.entries(VIEWPORTS)) {
    await page.setViewportSize(viewport);
    await page.screenshot({ path: join(screenshotDirectory, `${name}-${device}.png`), fullPage: true });
    const pageWidth = await page.evaluate(() => document.documentElement.scrollWidth);
    assert.ok(pageWidth <= viewport.width, `${name} is ${pageWidth} px wide on a ${device}`);
    const textHeights = await page.locator("text, td, dd").evaluateAll(
      (elements) => elements.map((element) => element.getBoundingClientRect().height).filter((height) => height > 0));
    assert.ok(textHeights.length > 0 && Math.min(...textHeights) >= MIN_TEXT_HEIGHT_PX, `${name} has tiny text on a ${device}`);
  }
}

test("a fork bomb shows as evidence, and an archive calls nobody late", async () => {
  for (const role of /** @type {const} */ (["honest", "archive"])) {
    const page = await openOverview(NODE_INDEXES[role]);
    await waitForText(page, "#evidence", "bomber");
    await checkLayout(page, `fork-bomb-${role}`);
    if (role === "archive") assert.equal(await page.locator(".late").count(), 0);
    else await waitForText(page, "text.self", "v000");
    await page.close();
  }
});

test("a restore shows its progress and claims no finality time", async (context) => {
  await network.killNodes([NODE_INDEXES.wiped]);
  rmSync(join(String(network.homes[NODE_INDEXES.wiped]), "data"), { recursive: true });
  // No peer knows the port on which the node listens, so it receives only what the gate passes.
  const gate = new Gate();
  context.after(() => gate.closeProxies());
  const peerSettings = [`peers.listen_address = "127.0.0.1:${network.getPeerPort(NODE_INDEXES.wiped) + 2}"`];
  for (const [nodeIndex, home] of network.homes.slice(0, NODE_INDEXES.bomber).entries()) {
    if (nodeIndex === NODE_INDEXES.wiped) continue;
    peerSettings.push(`peers.addresses.${basename(home)} = "127.0.0.1:${await gate.addProxy(network.getPeerPort(nodeIndex))}"`);
  }
  network.startNode(NODE_INDEXES.wiped, peerSettings);
  const page = await openOverview(NODE_INDEXES.wiped);
  const expectedText = /catching_up[^]*time unknown[^]*(chunk|height) \d+ of \d+/;
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!expectedText.test(await (await fetch(page.url())).text())) {
    gate.passStep();
    await sleep(50, undefined, { signal });
  }
  await waitForText(page, "main", expectedText);
  await checkLayout(page, "restore");
  await network.killNodes([NODE_INDEXES.wiped]);
  network.startNode(NODE_INDEXES.wiped);
  await waitForText(page, "#state", "voting");
  await page.close();
});

test("a refresh keeps the scroll positions and the focus, and a paused page says so", async () => {
  const page = await openOverview(NODE_INDEXES.honest);
  const blockTable = page.locator(".scroll:has(#blocks)");
  await page.focus("#pause");
  await blockTable.evaluate((element) => {
    element.scrollTo(50, 0);
    scrollTo(0, 20);
  });
  const waitForRefresh = async () => {
    await page.locator("#time", { hasNotText: await page.innerText("#time") }).waitFor();
  };
  await waitForRefresh();
  const position = await blockTable.evaluate((element) => [element.scrollLeft, scrollY, document.activeElement?.id]);
  assert.deepEqual(position, [50, 20, "pause"]);

  await page.keyboard.press("Enter");
  const pausedTime = await page.innerText("#time");
  await checkLayout(page, "paused");
  await sleep(3000);
  assert.equal(await page.innerText("#stale:visible"), `Paused. This page shows ${pausedTime}.`);
  assert.equal(await page.innerText("#time"), pausedTime);
  await page.keyboard.press("Enter");
  await waitForRefresh();
  await page.close();
});

test("a stall names the absent validators, and the page of a stopped node does not look live", async () => {
  const stoppedPage = await openOverview(NODE_INDEXES.stopped);
  const pausedPage = await openOverview(NODE_INDEXES.stopped);
  await pausedPage.click("#pause");
  const stoppedIndexes = [NODE_INDEXES.stopped, NODE_INDEXES.stopped + 1];
  await network.killNodes(stoppedIndexes);
  await waitForText(stoppedPage, "#stale", "The node does not respond");
  const looksLive = await pausedPage.evaluate(() => {
    document.getElementById("pause")?.click();
    return document.getElementById("stale")?.hidden;
  });
  assert.equal(looksLive, false, "the resumed page of a stopped node has no notice");
  const page = await openOverview(NODE_INDEXES.honest);
  await waitForText(page, "main", /no_quorum[^]*unreachable: v004-stopped, v005-stopped/);
  await checkLayout(page, "stall");
  const tableWidth = await page.locator("#validators").evaluate((table) => table.scrollWidth);
  assert.ok(tableWidth <= VIEWPORTS.phone.width, "the connection problems are outside a phone's screen");
  const accountPage = await browser.newPage({ viewport: VIEWPORTS.phone });
  await accountPage.goto(new URL(`account?address=${"ab".repeat(32)}`, page.url()).href);
  // The node refuses the lookup if the stall began before its last executed block was final at its threshold.
  await waitForText(accountPage, "#outdated, #problem", "does not follow the chain");
  for (const nodeIndex of stoppedIndexes) network.startNode(nodeIndex);
  await waitForText(page, "#state", "voting");
  await stoppedPage.locator("#stale").waitFor({ state: "hidden" });
});

test("the report marks each fault", async () => {
  const page = await browser.newPage();
  await page.goto(pathToFileURL(join(workDirectory, "run", "report.html")).href);
  await checkLayout(page, "report");
  for (const fault of ["attack by 1 bomber", "wipe of wiped", "slow_link of wiped", "kill of stopped"]) {
    assert.ok(await page.locator("svg", { hasText: fault }).count(), `no plot marks ${fault}`);
  }
});
