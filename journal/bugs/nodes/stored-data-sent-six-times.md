# One node sends a stored file to each of its six children

Open. Case scale-3, found by the tester of large clusters, a model.

**How it shows.** 200 sparks read a new file of 120 MB over links of 10 MB/s. One node takes 4 s, and seven fail a limit of 45 s.

**Cause, as read.** `DataRelay::ask` asks only the parent in the job's tree, so each inner node sends the whole file six times, while the leaves' links and the replicas' stand idle.
Nodes also steal sparks before they have the file, and the idle root cannot take those back, since a thief that only waits is no straggler.

**Test.** `test_no_node_sends_a_stored_file_to_each_of_its_children` is expected to fail. It counts the bytes on each node's sockets: the root sends 50 MB for a file of 8 MiB. It passes on three nodes.
The second cause shows only in time, and has no test.
