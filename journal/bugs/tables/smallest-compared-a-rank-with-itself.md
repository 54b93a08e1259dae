# `smallest` compared a rank with itself

Found by the core's tester, a model.

**How it showed.** With the rank `(k, error "...")` or `[k ..]`, `smallest` failed or never ended, where GHC answers. With some ranks NaN, `smallest 7` kept eight or nine entries.

**Cause.** It filters every entry against one entry's rank, that entry too. A sort never compares an element with itself. And the filter agrees with the sorted sample only if the ranks have a total order.

**Fix.** The mark's own entry is known by its place. A result of the wrong size fails, and names NaN.

**Tests.** `library/table_lazy_ranks` and `library/table_nan_ranks`.

**Cost.** One comparison of words for each entry in each pass.
