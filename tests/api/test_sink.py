"""What a stream's sink keeps when its withheld tokens are discarded."""

from unittest import mock

from shardex.gateway.frontend.sink import ChoiceSink


class FakeOutput:
    """A token of 100 or more is part of a tool call."""

    error = None
    streams_calls = False

    def __init__(self):
        self.token_ids, self.taken_count, self.is_withholding = [], 0, False

    def add_token(self, token_id):
        self.token_ids.append(token_id)
        self.is_withholding = self.is_in_call = token_id >= 100
        self.has_call_end = False
        return True

    def skip_events(self):
        self.taken_count = len(self.token_ids)

    def take_events(self):
        start, self.taken_count = self.taken_count, len(self.token_ids)
        return bytes(self.token_ids[start:])


async def test_withheld_tokens_are_replaced_without_repeating_the_released_ones():
    stream = mock.Mock()
    sink = ChoiceSink(FakeOutput, stream, None, mock.Mock(), mock.Mock())
    sink.add_tokens([1, 2, 100, 101])
    assert [call.args[0] for call in stream.send_event.call_args_list] == [bytes([1, 2, 100, 101])]
    assert sink.released_count == 2
    sink.discard_tokens(2)
    sink.add_tokens([102])
    assert (sink.output.token_ids, stream.send_event.call_args.args[0]) == ([1, 2, 102], bytes([102]))
