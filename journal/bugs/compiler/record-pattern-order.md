# A record pattern was matched in its declaration's order

Case: reports-3. Found by the tester of other projects' bug reports, a model.

**How it showed.** A field that was written first did not guard a later one, and a view took an outer variable for an earlier field's.

**Cause.** The pattern was made positional before names were bound.

**Fix.** The positional pattern keeps `written_order`, which the resolver, the checker and the matcher follow. Rows with different orders
do not share a `case`. Matching the constructor twice, once for each order, would have opened an existential type twice.

**Test.** `tests/programs/language/record_pattern_order.hs`.

**Cost.** Clauses that name fields in different orders test the constructor again.
