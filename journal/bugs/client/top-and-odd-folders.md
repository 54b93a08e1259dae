# `top` ended in an outage, and a replica never started on an odd path

They have no case. Found by the tester of upgrades, a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `top` exited 69 when the replicas went away | Any failed request ended it | After its first tables it shows the outage, and goes on | `test_top_sits_out_an_outage` |
| With `--data file:x`, a replica stayed "mending its disk" | SQLite read the name as a URI | The path is made absolute | `test_a_folder_whose_name_looks_like_a_uri` |
| So it did with a path of over 512 bytes | SQLite cannot open one, which looked like a passing fault | It is refused at once | `test_a_path_that_is_too_long_is_refused` |

None of these fixes has a cost.
