// Runs the nodes of a finished testbed run again, so that a test decides when each state begins and ends.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { basename, join } from "node:path";

/** The bytes that one step of a gate passes on each connection. */
const STEP_BYTES = 4096;

export class Network {
  /** @type {Map<number, import("node:child_process").ChildProcess>} */
  #processes = new Map();

  /**
   * @param {string} executable
   * @param {string[]} homes
   * @param {number} basePort
   */
  constructor(executable, homes, basePort) {
    this.executable = executable;
    this.homes = homes;
    this.basePort = basePort;
  }

  /**
   * The API has the next port.
   * @param {number} nodeIndex
   */
  getPeerPort(nodeIndex) {
    return this.basePort + 3 * nodeIndex;
  }

  /**
   * @param {number} nodeIndex
   * @param {string[]} peerSettings lines of config.toml
   */
  startNode(nodeIndex, peerSettings = []) {
    const home = String(this.homes[nodeIndex]);
    writeFileSync(join(home, "config.toml"), [
      `api.listen_address = "127.0.0.1:${this.getPeerPort(nodeIndex) + 1}"`, 'metrics.listen_address = ""', 'log.level = "error"',
      `storage.archive = ${basename(home) === "archive"}`, ...peerSettings,
    ].join("\n"));
    this.#processes.set(nodeIndex, spawn(this.executable, ["start", "--home", home], { stdio: ["ignore", "inherit", "inherit"] }));
  }

  /** @param {number[]} nodeIndexes */
  async killNodes(nodeIndexes = [...this.#processes.keys()]) {
    for (const nodeIndex of nodeIndexes) {
      const child = this.#processes.get(nodeIndex);
      if (child?.kill("SIGKILL")) await once(child, "exit");
    }
  }
}

/** TCP proxies that pass data toward the dialing node only in explicit steps. */
export class Gate {
  /** @type {import("node:net").Server[]} */
  #servers = [];
  /** @type {Map<import("node:net").Socket, import("node:net").Socket>} */
  #upstreams = new Map();

  /**
   * @param {number} targetPort
   * @returns {Promise<number>} the port of the new proxy
   */
  async addProxy(targetPort) {
    const server = createServer((downstream) => {
      const upstream = connect(targetPort, "127.0.0.1");
      this.#upstreams.set(downstream, downstream.pipe(upstream));
      const closeSockets = () => {
        this.#upstreams.delete(downstream);
        for (const socket of [downstream, upstream]) socket.destroy();
      };
      for (const socket of [downstream, upstream]) socket.on("error", closeSockets).on("close", closeSockets);
    });
    this.#servers.push(server);
    await once(server.listen(0, "127.0.0.1"), "listening");
    return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
  }

  passStep() {
    for (const [downstream, upstream] of this.#upstreams) {
      const data = upstream.read(Math.min(STEP_BYTES, upstream.readableLength));
      if (data) downstream.write(data);
    }
  }

  closeProxies() {
    for (const server of this.#servers) server.close();
    for (const downstream of this.#upstreams.keys()) downstream.destroy();
  }
}
