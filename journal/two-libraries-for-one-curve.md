# Two libraries for one curve

## The problem

Nothing built without a C compiler, not even `cosign`, which a browser or a router would want. And the plain `go build` died
before `main` on a processor without the ADX instructions: under `qemu-x86_64 -cpu Nehalem` it printed `Caught SIGILL in
blst_cgo_init`. The guides had a flag against that, which `go install` knows nothing of.

## What each costs

`internal/bls` now has one interface, with blst and gnark-crypto behind it. These are milliseconds on one core of a busy
AMD EPYC, the fastest of five runs of `BenchmarkLibraries`.

| | sign | verify | add 45 pieces | sum 100 keys | check 100 proofs |
| --- | --- | --- | --- | --- | --- |
| blst | 0.13 | 0.85 | 0.56 | 0.08 | 48 |
| blst, built as portable | 0.14 | 0.91 | 0.57 | 0.09 | 46 |
| gnark-crypto | 0.20 | 0.82 | 0.62 | 0.09 | 39 |
| the same without its assembly | 0.22 | 0.95 | 0.63 | 0.12 | 58 |
| the same for 386 | 2.6 | 11.5 | 8.7 | 1.5 | 563 |
| the same as wasm, in Node | 1.7 | 8.1 | 4.7 | 1.1 | 366 |

**We expected Go to cost twice as much, and on amd64 it costs nothing that we can measure,** but for signing. On 32 bits a
certificate is still cheap. A roster of 2,000 is not: its proofs come to 11 s, and 7 s in wasm, so keep `Checked`.
ARM was run only under emulation, and has no figures. The builds for FreeBSD, macOS and arm64 were compiled, and not run.

## Why blst stays

It signs in constant time, and gnark-crypto's multiplication does not claim to. A witness signs a message that it did not
choose every second, and its relay can time the answer. So the Go side splits the secret into two fresh random shares for
each signature, and adds the two products. That is the 0.20 against 0.13. We have not tried to measure a leak, before or after.

## No build dies

| option | |
| --- | --- |
| `CGO_CFLAGS=-D__BLST_PORTABLE__` | Works, and costs at most 7%. But a module cannot set it for another, so it helps only those who read the guide. |
| Copy blst's source here, with that flag | All of its C and assembly to keep up to date, for one `#define`. |
| Look at the processor, and use gnark-crypto if it lacks ADX | Too late by itself: blst's binding tries an instruction in a C constructor, and exits. |
| **The same, and have the linker divert that one call** | One flag, `--wrap=blst_fp_sqr`, and an empty function. |

So a build with cgo holds both libraries, which adds 0.55 MB to the program's 21.9, and 0.06 ms to its start. A build
that was made portable uses blst on any processor. Apple's linker has no `--wrap`, so on Intel Macs Halden uses gnark-crypto, as it does
wherever blst has no assembly. Should a later blst probe with another function, the test on the emulated Nehalem fails.

## That they agree

A point that one library accepts and the other refuses would split a network, so the comparison is of verdicts as well as bytes.
Their decoders differ in three ways, which are evened out, and which the fuzzers' seeds catch if they are not: blst refuses the two points of order 3 where
gnark-crypto decodes them, gnark-crypto takes 192 zeros for the identity, and it does not check the curve of an uncompressed point
unless it also checks the subgroup.

Fuzzing, for 150 s a target, found no more: 449,510 signatures, 8,349,949 keys, 272,840 secrets and seeds, and 8,415 sums in which
terms repeat and cancel. Both pass the published vectors for signing, proofs of possession, encodings, and the one hash to the curve that
we use. The tests of the three other hashes to the curve, and of `expand_message_xmd` alone, went: they tested blst, and nothing of ours.

`.ci/builds` runs a network in which a pure build, the usual one on a Nehalem, a 32-bit ARM build and blst must sign together,
each on files that blst wrote. In wasm, two tests that make 2,000 keys are left out of the short run. They passed in a long one.
