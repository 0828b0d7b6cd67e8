"""The sampling parameters that a model's publisher has chosen."""

from typing import Annotated

import msgspec


class SamplingDefaults(msgspec.Struct, frozen=True):
    """The settings of generation_config.json that replace an omitted parameter, as in vLLM."""

    temperature: Annotated[float, msgspec.Meta(ge=0, le=100)] | None = None
    top_p: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    top_k: Annotated[int, msgspec.Meta(ge=-1, lt=1 << 31)] | None = None
    min_p: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    repetition_penalty: Annotated[float, msgspec.Meta(ge=0.01, le=100)] | None = None
    max_new_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    do_sample: bool | None = None

    def __post_init__(self) -> None:
        if self.do_sample is False:
            msgspec.structs.force_setattr(self, "temperature", 0.0)
