# An encoding that was set after `hGetContents` was ignored

Case: outside-6. Found by the tester of the product's surroundings, a model.

**How it showed.** `hGetContents h` and then `hSetEncoding h char8` read four characters of `café`, where GHC reads five.

**Cause.** The contents are a pure value, which is decoded in the mode of the moment at which it was made.

**Fix.** Changing the mode of a handle whose contents are taken fails, and says what to do. GHC's answer depends on how much has been evaluated, which on a cluster is not fixed, so it cannot be copied.
Setting the mode that the handle already has is accepted.

**Test.** `test_an_encoding_cannot_change_under_contents_that_are_taken`.

**Cost.** A program that changes the encoding late now fails, even if its text is ASCII, has been read to its end, or was taken as a `ByteString`: a handle does not record how it was emptied.
