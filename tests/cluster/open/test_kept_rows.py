"""What a reader keeps of another node's stream keeps no more than it would on one machine."""

from stage import run_as_under_eval, setting_up


def test_an_unread_row_does_not_keep_the_rest_of_its_stream(make_cluster):
    stats = run_as_under_eval(make_cluster(2, "--threads=1", "--node-memory=1G"), "KeptRow")["stats"]
    with setting_up():
        assert stats["sparks_stolen"] > 0
    assert stats["max_node_live_bytes"] < 40e6
