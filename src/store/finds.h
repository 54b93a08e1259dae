// What a job's searches have found, across its runs and its copy.
//
// Note [Finds]
// Every run of a job makes the same searches, but one that has gone back, or that races, may be behind
// another. So each says how far it has come: how many of `main`'s searches have ended, and how many finds it
// has shown. The job shows the record of the run that is furthest. Two records are never mixed, so a cost, a
// bound and a text always belong to one search.
//
// The first count names a search only while `main` has driven them all, or is still in the one that it had
// in its snapshot. Otherwise the run may be further than it says, so its open search is shown at once. A copy
// gives only its finds.
#pragma once

#include "store/job.pb.h"

namespace lazuli::store {

// Only what that note is about.
Stats finds_of(const Stats& stats);
// Gives `stats` the other's last find, if that is later.
void keep_later_find(const Stats& other, Stats& stats);
// That, and the other's search, unless `stats` has caught up with it or gone on.
void keep_finds(const Stats& other, Stats& stats);

}  // namespace lazuli::store
