# A pairing in eight lanes

## The problem

A witness verifies every certificate before its head moves. Once deposits had gone and a quiet zone's changes rode in the draft, `perf` put half of a quiet witness
in BLS, and most of that in this one check. In a busy witness it was a sixth.

## The options

| | gain | why not |
| --- | --- | --- |
| verify one certificate in four | 18% of a quiet witness, in a prototype | A cheating authority moves the head without a threshold. A mutant now guards against this |
| verify four at a time, with random weights | at most half of the check. Each claim of a large batch costs 0.71 ms where a lone one took 1.6 | The head would lag by up to 3 s. Every reader, hold and lookup would have to force the check, and the rules would know of a certificate later |
| the leader sends a hint that replaces the final exponentiation (eprint.iacr.org/2024/640) | about 40% of the check, reasoned | It needs a Miller loop of our own all the same, and 576 more bytes in each announcement |
| gnark-crypto's pairing, or lines that are worked out once | none, [when it was tried](a-flat-profile.md) | |
| **the same check, with AVX-512 IFMA** | **over half of the pairing** | chosen. It changes no rule and no message |

## How it works

IFMA multiplies eight pairs of 52-bit numbers at once. [P-256's signatures](../internal/dns/zone/p256_amd64.go) fill the lanes with eight separate checks, but a witness has only one.
So the lanes hold the six coefficients of one number of the twelfth extension, and a product is schoolbook multiplication: 24 wide products, and only two reductions.

There are two routines in assembly. One adds up products of chosen lanes, and the other small multiples of chosen lanes. Everything else is tables of lanes, in Go.
Eight limbs hold 416 bits, so the 35 spare ones let every value stay below three times the prime with no comparison.

Decoding, the subgroup check, hashing to the curve and signing stay with blst, so no secret reaches this code. Processors without IFMA keep blst's pairing.

## The figures

These are from an Intel Xeon that was busy with other work. The AMD EPYC of our runs with 2,000 processes has no IFMA, and gains nothing.

| | before | after |
| --- | --: | --: |
| two pairings, warm, against gnark-crypto's | 1.54, 1.80 ms | 0.71, 0.71 |
| a witness in `steady`, two networks of 110 side by side, ms a statement | 7.11 | 5.98 |

## Why we trust it

The test compares the whole value of the pairing with gnark-crypto's, and not only the verdict. Another checks both routines against big integers at the edges of their bounds.
The fuzz targets of `internal/bls` compare this path with gnark-crypto on hostile signatures and keys.

## What is left

Two lanes of eight are idle. A square is done as a product, and the generator's lines are worked out each time. Together those are about a quarter of what remains, or 3% of a quiet witness.
