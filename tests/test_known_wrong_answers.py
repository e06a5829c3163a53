"""Scripts that have shown wrong answers."""

from scene import play


def test_one_request_key_saves_one_request_of_whatever_kind():
    play("clients/one_key_three_requests.py")
