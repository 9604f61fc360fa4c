# The prefix of an address

## Problem

Of 64 one-digit changes of a hex address, 32 paid an account that nobody owns. Bech32m detects each such change, but needs a prefix.

## Options

| Prefix from | For | Against |
| --- | --- | --- |
| a genesis parameter | Readable; survives an export | Existing chains have none, and a default is equal on test and production networks |
| the chain name | Readable; existing chains have one | An export takes a new name. Any rule that shortens names gives `acme-test` and `acme-main` one prefix |
| **20 bits of the chain id** | No format change; two networks differ by default | Unreadable; changes with an export |

The chain id was chosen. The Go client and the commands also accept the prefix of the predecessor, so one export invalidates no published address.

## What the first version missed

`keygen` does not know a network, and the manual pays `--to "$(bulrush keygen ...)"`. Hex is refused for a new account, so that stopped working.
A new key therefore prints with the bare prefix `br`, which has the checksum but no network check. `bulrush address` gives the form of one network.

API responses, proof files and `devnet.json` keep hex. Programs hash those bytes, and stored files must stay valid.

The encoder is about 100 lines, written from the definition in BIP 350 and checked with its vectors.
