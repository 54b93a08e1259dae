# Where the time goes at full size

**Status:** a record of findings.

## The question

The target is one job on 10,000 cores. The most that can be borrowed is 2,048. At that size, how far is each kind of job from the hardware's limit, and do its machines
compute, send, wait, or have a long tail? One machine cannot show tails from unequal machines, or an exchange among 250 real links.
