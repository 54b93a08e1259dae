# A push that was cut off at its seal stopped `push FILE`

K33, which was on record.

**How it showed.** `push FILE` exited 69 until the folder was pushed.

**Cause.** The earlier push had been decided, so it could not be passed over, but its last record was unwritten.

**Fix.** That record is a seal, which has no text. The later push writes it from a sibling's record, and then follows that push.

**Left.** A push that is cut off between deciding a module and writing it leaves no record that names its seal. `push FILE` may then still exit 69, and pushing the folder works. To mend that, a decision would have to name the seal, which changes stored data.

**Cost.** None otherwise.

**Test.** `NamedPackages.AFileFollowsAPushThatWasDecidedAndThenCutOff`.
