// Runs a devnet, a reverse proxy and the installed package in a temporary directory.
// BULRUSH_BASE_PORT names the first of 20 free ports.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
const TIMEOUT_MS = 120_000;
const runProgram = promisify(execFile);

interface NodeDescription {
  home: string;
  api_url: string;
  pid: number;
}

interface Manifest {
  genesis_file: string;
  validators: NodeDescription[];
  archive: NodeDescription;
  faucet_url: string;
  accounts: { key_file: string }[];
}

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!(await isDone())) await sleep(50, undefined, { signal });
}

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

export class Devnet {
  readonly directory = mkdtempSync(join(tmpdir(), "bulrush-typescript-"));
  readonly executable = join(this.directory, "bulrush");
  manifest!: Manifest;
  readonly #children: ChildProcess[] = [];

  get nodeUrls(): string[] {
    return [...this.manifest.validators, this.manifest.archive].map((node) => node.api_url);
  }

  async startNodes(): Promise<void> {
    await runProgram("go", ["build", "-o", this.executable, "../cmd/bulrush"], { cwd: PACKAGE_DIRECTORY });
    const [manifestPath, basePort] = [join(this.directory, "devnet", "devnet.json"), process.env.BULRUSH_BASE_PORT];
    const devnet = this.startProcess(this.executable, ["devnet", "--dir", "devnet", ...(basePort ? ["--base-port", basePort] : [])]);
    await waitUntil(() => existsSync(manifestPath) || devnet.exitCode !== null);
    this.manifest = JSON.parse(readFileSync(manifestPath, "utf8")) as Manifest;
  }

  /** Installs the packed package and the compiled examples, as a user would. */
  async installPackage(): Promise<void> {
    const { stdout } = await runProgram("npm", ["pack", "--ignore-scripts", "--silent", "--pack-destination", this.directory], { cwd: PACKAGE_DIRECTORY });
    writeFileSync(join(this.directory, "package.json"), '{"type": "module"}');
    await runProgram("npm", ["install", "--prefer-offline", "--no-audit", "--no-fund", `./${stdout.trim()}`], { cwd: this.directory });
    cpSync(join(PACKAGE_DIRECTORY, "build", "examples"), this.directory, { recursive: true });
  }

  /** Returns the URL of an nginx with its default settings, which speaks HTTP/1.1 to clients and HTTP/1.0 to the nodes. */
  async startProxy(): Promise<string> {
    const url = `http://127.0.0.1:${await findFreePort()}`;
    const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`).join(" ");
    writeFileSync(join(this.directory, "nginx.conf"), `daemon off; master_process off; pid nginx.pid; events {} http {
      access_log off; ${temporaryPaths}
      upstream nodes { ${this.nodeUrls.map((nodeUrl) => `server ${new URL(nodeUrl).host};`).join(" ")} }
      server { listen ${new URL(url).host}; location / { proxy_pass http://nodes; } }
    }`);
    this.startProcess("nginx", ["-p", this.directory, "-c", "nginx.conf", "-e", "nginx.log"]);
    await waitUntil(() => fetch(`${url}/healthz`).then((response) => response.ok, () => false));
    return url;
  }

  startProcess(executable: string, parameters: string[]): ChildProcess {
    const child = spawn(executable, parameters, { cwd: this.directory, stdio: "ignore" });
    this.#children.push(child);
    return child;
  }

  async runProgram(executable: string, ...parameters: string[]): Promise<string> {
    return (await runProgram(executable, parameters, { cwd: this.directory, timeout: TIMEOUT_MS })).stdout;
  }

  /** Runs a command of the executable, and returns the last line of its JSON output. */
  async runCommand(...parameters: string[]): Promise<Record<string, unknown>> {
    const output = await this.runProgram(this.executable, ...parameters, "--json", "--genesis", this.manifest.genesis_file);
    return JSON.parse(output.trim().split("\n").at(-1)!) as Record<string, unknown>;
  }

  /** Runs action while a validator is killed, and returns once that votes again. */
  async runWithoutValidator<Value>(validatorIndex: number, action: () => Promise<Value>): Promise<Value> {
    const validator = this.manifest.validators[validatorIndex]!;
    const isVoting = () => fetch(`${validator.api_url}/readyz/voting`).then((response) => response.ok, () => false);
    process.kill(validator.pid, "SIGKILL");
    await waitUntil(async () => !(await isVoting()));
    const value = await action();
    validator.pid = this.startProcess(this.executable, ["start", "--home", validator.home]).pid!;
    await waitUntil(isVoting);
    return value;
  }

  async stopProcesses(): Promise<void> {
    await Promise.all(this.#children.filter((child) => child.kill()).map((child) => once(child, "exit")));
    rmSync(this.directory, { recursive: true });
  }
}
