# `user revoke` returned before it had taken effect

Cases: store-11, client-9. Found by the testers of the store and of the client, models.

**How it showed.** A push that was being checked landed five seconds after its user's revocation had returned. `user revoke` followed at once by
`user add` left all of the user's jobs running in about a third of the tries.

**Cause.** A push was admitted only before its check. Cancelling was left to a patrol, which asked whether the user was revoked at that moment.

**Fix.** A push announces itself and is then admitted again, and a change of its user looks for announcements and settles each by the decision that
numbers it (`src/store/services/push_service.h`). Admitting again alone would have left the time between that read and the write, which a pause makes as long as it likes.
A revocation cancels the user's jobs before it returns. A job's record has its user's serial, and a user's has their last revocation, so the patrol also
cancels a job whose commit was under way, even after the user has been added again.

**Tests.** `ChangeOfAUser.NoPushOfTheOldCredentialLandsAfterIt` pauses the push's replica at 120 moments. `Ordering.ARevocationHasCancelledEveryJobWhenItReturns`
and `Ordering.AJobWhoseCommitWasHeldUpIsCancelledThoughItsUserHasBeenAddedAgain` cover the jobs.

**Cost.** A user's push takes two more synced rounds, and leaves one small record.
