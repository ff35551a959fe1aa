-- The main sums behind `ebb value`, from an export. It has no sticky holdout, served versions or lost notices.
select segment, plan, version, treated, hash(source, seq) % 64 as jackknife_group,
    count(*), sum(z), sum(z * y), sum(z * hint_level), sum(z * delivered::int),
    sum(z * y * y), sum(z * y * y * y), sum(z * z), sum(z * z * y), sum(z * z * y * y), sum(z * z * y * hint_level)
from (
    select *, coalesce(outcome, 0) as y, if(treated, 1, -probability / (1 - probability)) / sample_rate as z
    from 'x.parquet'
    where plan <> '' and not sticky_holdout and probability > 0 and probability < 1
)
group by all
