# Replaced entries

The mechanisms in these entries have gone, wholly or nearly. They are kept for what they found. The numbered decisions
are those of [the journal](../README.md#the-ten-decisions-that-matter-most).

- [rules](rules.md): one currency for clone, migrate and dissolve; against a central planner. Replaced by
  decision 2.
- [ahead-of-demand](ahead-of-demand.md): the first forecast, and one price across the network. Replaced by
  decision 2.
- [nearest-copy](nearest-copy.md): scent, and a shortcut past the lead. Replaced in part by decisions 2 and 8.
- [another-town](another-town.md): what a second generator's workloads showed. Replaced by decisions 2 and 10.
- [thin-uplinks](thin-uplinks.md): each slow read taken apart. Replaced by decision 8.
- [reading-through-a-cut](reading-through-a-cut.md): which version a cut-off box serves. Replaced by decision 7.
- [after-a-heal](after-a-heal.md): a box that was late and not cut off. Replaced by decision 7.
- [choked-uplinks](choked-uplinks.md): a collapse when readers fill a link. Replaced by decision 7.
- [lost-and-hidden-floors](lost-and-hidden-floors.md): copies that nobody knew of. Replaced in part by decision 7
  and named-holders.
- [custody-trios](custody-trios.md): which three boxes, and what a publish costs. Replaced in part by decision 10.
- [earlier-scale](earlier-scale.md): the figures of 500 and 4,000 boxes that still searched for copies. Replaced.
- [upgrading](upgrading.md): old and new boxes in one network. Removed, since the old were never released.
- [earlier-benchmarks](earlier-benchmarks.md): runs at 48 and 120 boxes, and those that collapsed. Replaced.
