# Root sums: signature checks without square roots

## Problem

The square roots that decompress each R and each sender's key were 45% of the check of a block with AVX2.

## Design

The leader adds the sum of four points' roots to the payload, 8 bytes per point. A validator recovers the four x coordinates with 19 multiplications each, and checks each against the curve equation and its sign bit.
A point that fails gets its square root, so wrong sums change no verdict. `internal/crypto/sigverify/simd/rootsums.go` has the format.
