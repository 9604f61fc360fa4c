import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { test } from "node:test";

import { isValidSignature } from "./ed25519.js";

const KEY = Buffer.from("ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081", "hex");
// R has a component of order 8, so only the cofactored equation holds.
const SIGNATURE = Buffer.from(
  "3f35ac6094a0dfbf1ef9fd20480584369d9da48e347dce84bd22e3307717b0e1"
  + "b785d5944b6a7711faecff2cf55d42af4e1c1511270c277b3646d28013e6d20e", "hex");

test("a signature that is valid only under ZIP-215 is accepted", () => {
  assert.ok(isValidSignature(KEY, Buffer.from("unit"), SIGNATURE));
});

test("every change of that signature or its message is rejected", () => {
  assert.ok(!isValidSignature(KEY, Buffer.from("Unit"), SIGNATURE));
  for (let index = 0; index < SIGNATURE.length; index++) {
    const changed = Buffer.from(SIGNATURE);
    changed.writeUInt8(changed.readUInt8(index) ^ (1 << (index % 8)), index);
    assert.ok(!isValidSignature(KEY, Buffer.from("unit"), changed));
  }
});
