# A key named another job

Cases: store-5, user-7, record-3. Found by the testers of the store, of a user's work and of clients' records, models.

**How it showed.** `result 1465` printed, and `delete 1465` deleted, a job whose id began with those digits, or another user's job with that key.

**Cause.** A look-up that found no job with the key went on to other users' keys and to the starts of ids. It did so too when it could not have found the job:
if the list was incomplete, if the job had been deleted, or if cb4f119 had stored the job, without its key.

**Fix.** An incomplete list is exit 69, whatever it holds. A job's tombstone keeps its user and key, and a deleted job's key ends the look-up. A job's id is a hash of its key and
of what its record holds, so each look-up tries its key on the jobs that have none, and stores one that fits.

**What remains.** The key of a job that an earlier release deleted is gone, and so is that of a keyless job which is deleted before it was ever named by its key.
A name that never was a key is still taken for the start of an id, as the manual says.

**Tests.** `test_store_5_*` and `test_record_3_*` in `tests/cluster/test_store_services.py`.

**Cost.** While one replica is away and another has restarted, only a whole id names a job. A tombstone grows by the user's name and the key.
Until they are deleted, each look-up by a key or the start of an id hashes the programs of the asker's keyless jobs.
