# An escrow settles only with ledgers that it has connected

## The problem

Up to 0.5.0, a leg through the escrow's root could name any reference. Such a ledger got no greeting, so everything that `connect` checks
had to be checked again in some other way: an introduction beside the first leg, a roll call for strangers, a `count` call for each hold,
a check of every hold that had waited a second, and two bars after a restore. Over a dozen entries in [bugs](bugs) are about those, and one hole stayed open.

## Options

| Option | Verdict |
|---|---|
| Connect a reference at its first leg | It would have no name, and only a name that was in use tells a ledger that it is a replacement. The hole stays. |
| Tellers only | Safe, but a million pairs would need a million objects and URLs, and every such client would have to change. |
| A leg may name the reference that was connected | Chosen. Clients stay as they are, and their operator connects once. |

## How it is built

- An index leads from a mandate to its names. Its key is the reference and not its fingerprint, which changes when the reference breaks.
  It also replaces the walk over every connection that each broken mandate used to cause.
- `connect_all` greets up to 1,000 ledgers in one crank and keeps them in a second. It makes no tellers.
- `identify` and numbered labels stay. A stored settlement that is in doubt may have a leg at a ledger with no name, and `resolve` must not
  release it without asking that ledger.
- A funded deal of 0.5 at unconnected ledgers is taken over, and commits only once each has answered. One that lacks a hold finishes on the old code.

## What it costs

In one run on an idle machine, all of the setup of `main.toml`, with its 82,500 connections, took 5.2 s of its 10, and no kernel passed 150 MiB.
`peak.toml` has not been run.

A leg can no longer be a promise for a ledger. The drill's `pipelined` awaits the last call of its chain, and checks that it led to the
connected ledger. Its `throw` sends the second leg to a station that was connected as a ledger.
