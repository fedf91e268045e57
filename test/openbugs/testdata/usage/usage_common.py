"""Shared steps of the billing reproductions."""
from harness import *

# Longer than a gateway's traffic report interval.
REPORT_DELAY_SECONDS = 8


def require_status(response, *expected_statuses):
    if response.status not in expected_statuses:
        raise RuntimeError(f"status {response.status}, expected {expected_statuses}: {response.body[:300]}")
    return response


def create_customer_client(cluster, customer):
    keys = dict(re.findall(r"RESTRIPE_(\w+)_KEY=(\S+)", cluster.run_admin("key", "create", "--customer", customer).stdout))
    return S3Client(f"http://{cluster.addresses['g1']}:9000", keys["ACCESS"], keys["SECRET"])


def get_customer_usage(cluster, customer):
    """Covers yesterday too, so that a run across midnight UTC loses no activity."""
    first_date = datetime.datetime.now(datetime.timezone.utc).date() - datetime.timedelta(days=1)
    return json.loads(cluster.run_admin("usage", "--customer", customer, "--from", first_date, "--json").stdout)["customers"][0]
