# A kernel's third float result loses a signalling NaN

Case: types-5. Found by the tester of types and kernels, a model.

**How it shows.** A function that hands back three floats gives `7ff8000000000001` for `7ff0000000000001` as the third.

**Cause.** Several results were one struct, whose third and fourth floats x86-64 returns in x87 registers.

**Fix.** Several results are passed as integers.

**Tests.** `test_several_results_keep_the_bits_of_a_signalling_nan`.

**Cost.** A move for each float among several results.
