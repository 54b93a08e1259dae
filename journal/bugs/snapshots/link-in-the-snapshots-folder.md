# A link in the shared folder led a node to other files

Found by the checker of promises, a model, in reading the code.

**How it showed.** Whoever could write in `--snapshots DIR` could put a symbolic link in the place of a job's folder. The node then wrote its parts where that led, and removed the files there that no snapshot named.

**Cause.** Files were made, renamed and removed by their whole paths.

**Fix.** The cluster's folder and the job's are opened without following links, and files are made, renamed and removed through that descriptor. The sweep of a job that has ended goes the same way.

**Test.** `test_a_link_in_the_folder_does_not_lead_a_node_to_other_files`.
