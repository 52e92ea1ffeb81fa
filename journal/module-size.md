# The size of modules

## The problem

The escrow's module had grown to 2.5 MB, the ledger's to 1.9 and the drill's to 4.1. Each took about five minutes to build, and each of four lanes
compiled their shared library again. That library was 201 s of the 276; linking a module was 40 to 50.

The aim was a third of the size and under a minute. **Both were missed.**

## The cause

No function was over 2% of the escrow. By name, a quarter of its code was `read` and `update`: each of 156 closures had its own copies of opening, binding, saving
and checking, two of each. Reading back, old code's merges and the sampling of maps were compiled for each type.

## Options

Times are from `cargo bench -p vatkeep-settlement -- 2 1`, cut to 4,000 swaps, with the variants stopped once they had compiled and then run together on one core.
Run apart, on a machine at a load of 30 to 90, they differed by more than any change did. Builds are of the escrow and the ledger together, and as noisy.

| Build | Escrow's code, KB | CPU to build, s | Fuel of `settle` | A lone swap's cranks |
|---|---|---|---|---|
| Before | 2,404 | 323 | 81,700 | 1 |
| Steps shared by type of object and result; 16 codegen units | 2,173 | 269 | | |
| The same with thin link-time optimisation | 2,450 | 280 | 87,900 | |
| Every value behind a trait object; 16 units | 1,715 | 188 | 83,600 | About 1.1 to 1.2 |
| The same with `opt-level = "s"` | 1,406 | 224 | 98,400 | 1.31 |
| **Trait objects only for closures, sends and rare paths; one unit** | **1,821** | **243** | **82,000** | **0.99** |
| The same with 16 units, which cuts the wait from 229 s to 133 | 1,867 | 212 | 83,300 | 1.04, 1.10, 1.08 |
| And [the codec's heads out of line](alternatives/module-size/shared-heads.patch) | 1,752 | 267 | 85,900 | 1.10, 1.12 |

Each smaller or quicker build makes cranks slower, so the chosen one is the smallest that does not. With 50 swaps together it took 2 to 3% more fuel, most of it
the ledger's, so reading back one field is compiled for its type again. That last build, whose escrow and ledger had gained features meanwhile, took 1.04 alone and
1.03 with 50 together, in one run each.

`scripts/build-vats` now builds every module that is a Cargo example with one command, and the drill's has become one. So four modules share one build of the library.

## Wrong guesses

- **That a smaller module runs faster.** A crank pays for the code that it touches, which is cold, and not for the rest. The version with the most indirect calls
  had the same fuel and was the slowest.
- **That the SDK was most of it.** With every value behind a trait object, the escrow's own code was still 600 KB, the careful decoder 250 and the check of upgrades 140.

## What is left

The profile of a lone swap is flat. Calls to the host are about a tenth of its cranks, the roots a tenth and the allocator a twentieth. So reading one field of a row was not built.

Putting the modules' native code on huge pages, by `MADV_COLLAPSE` from outside, gave 4% in one run. Only its aligned part could move.
