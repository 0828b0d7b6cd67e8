from shardex.gateway.scheduler.demand import DemandMeter


def run_second(meter, admitted_count, refused_count=0):
    for _ in range(admitted_count):
        meter.add_request("model", 1000)
    for _ in range(refused_count):
        meter.add_refusal("model")
    return meter.take_report()


def test_steady_demand_is_reported_every_five_seconds():
    meter = DemandMeter()
    reports = [run_second(meter, 3) for _ in range(11)]
    assert reports[1:] == [None, None, None, None, {"model": 3000}] * 2


def test_surge_is_reported_at_once_with_its_refused_requests():
    meter = DemandMeter()
    for _ in range(6):
        run_second(meter, 3)
    assert run_second(meter, 8, refused_count=15) == {"model": 23_000}


def test_requests_that_try_every_scheduler_do_not_multiply_the_demand():
    meter = DemandMeter()
    reports = [run_second(meter, 3, refused_count=500) for _ in range(20)]
    assert max(report["model"] for report in reports if report) == 18_000
