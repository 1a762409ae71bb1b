import unittest
from unittest import mock

from ..plan import FOUNDERS, LIMITED_CROWD
from ..record.member import Member


def recorded(code, dialled_after_its_welcome, detail="as many as --max-embedded-streams allows"):
    crowd = mock.Mock(endpoints=FOUNDERS)
    crowd.site.options.scenario = LIMITED_CROWD
    member = Member(crowd, None)
    member.running = member.is_let_in = True
    member._on_refusal(FOUNDERS[0], dialled_after_its_welcome, {"code": code, "detail": detail})
    return [call.kwargs["code"] for call in crowd.site.note.call_args_list]


class RefusalsOfAStreamThatIsIn(unittest.TestCase):
    def test_only_the_stream_limit_may_race_the_first_welcome(self):
        self.assertEqual(recorded("overloaded", False), [])
        self.assertEqual(recorded("invalid", False), ["invalid"])
        self.assertEqual(recorded("overloaded", False, "too busy"), ["overloaded"])

    def test_a_later_dial_has_no_excuse(self):
        self.assertEqual(recorded("overloaded", True), ["stream_limit"])
