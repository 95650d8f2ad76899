//! Merges the layers of a chain, from the bucket alone.

use futures_util::TryStreamExt;
use pagegate_protocol::{DatabaseId, Position, ShardId, count_pages, patch};

use crate::chain::{LayerDelta, PageBuilder};
use crate::layer::WINDOW_PAGE_COUNT;
use crate::writer::PartWriter;
use crate::{
    Archive, ArchiveError, Chain, Delta, DeltaWriter, Entry, LayerReference, LayerWriter, Tier,
    WriterId,
};

/// The patches of one window at which they are merged before more are read.
const MAX_UNMERGED_BYTES: usize = 16 << 20;

impl Archive {
    /// Returns a chain that is equivalent to `layers`, and has no layer below `tier`.
    ///
    /// An hourly layer has one patch for each page that the minute layers change. A daily layer is
    /// the whole chain: it names a snapshot of each database, which has no superseded byte.
    pub async fn merge_layers(
        &self,
        shard: ShardId,
        layers: &[LayerReference],
        tier: Tier,
        writer: WriterId,
    ) -> Result<Vec<LayerReference>, ArchiveError> {
        let Some(last) = layers.last().filter(|last| last.tier < tier) else {
            return Ok(layers.to_vec());
        };
        let kept_count = match tier {
            Tier::Daily => 0,
            _ => layers.partition_point(|layer| layer.tier >= tier),
        };
        let chain = self.read_chain(shard, &layers[kept_count..]).await?;
        let mut output = LayerWriter::new(self, shard, writer);
        for (&database, entries) in &chain.entries {
            let (layer, entry) = entries.last().expect("a database has an entry");
            let deltas = chain.list_durable_deltas(database)?;
            let durable = match tier {
                Tier::Daily if entry.durable.snapshot.is_some() => entry.durable.clone(),
                Tier::Daily => write_snapshot(&chain, database, &deltas, writer).await?,
                _ => merge_deltas(&chain, database, &deltas, &mut output).await?,
            };
            let undeclared = match &entry.undeclared {
                Some(delta) => {
                    Some(merge_deltas(&chain, database, &[(*layer, delta)], &mut output).await?)
                }
                None => None,
            };
            output.add_entry(Entry { database, head: entry.head, durable, undeclared });
        }
        let merged = output.finish(last.point, tier).await?;
        Ok([&layers[..kept_count], &[merged]].concat())
    }
}

async fn merge_deltas(
    chain: &Chain,
    database: DatabaseId,
    deltas: &[LayerDelta<'_>],
    output: &mut LayerWriter,
) -> Result<Delta, ArchiveError> {
    let version = deltas[deltas.len() - 1].1.version.clone();
    let page_count = count_pages(version.file_size);
    let mut writer = output.start_delta(deltas[0].1.since);
    for window in 0..page_count.div_ceil(WINDOW_PAGE_COUNT) {
        let (mut lists, mut patches) = (chain.read_window(database, deltas, window, true), vec![]);
        while let Some(list) = lists.try_next().await? {
            if patches.len() >= MAX_UNMERGED_BYTES {
                patches = patch::merge_list(&patches, page_count);
            }
            patches.extend_from_slice(&list);
        }
        writer.add_patches(&patch::merge_list(&patches, page_count)).await?;
    }
    Ok(writer.finish(version))
}

async fn write_snapshot(
    chain: &Chain,
    database: DatabaseId,
    deltas: &[LayerDelta<'_>],
    writer_id: WriterId,
) -> Result<Delta, ArchiveError> {
    let stem = writer_id.format_stem(chain.shard, Some(database));
    let mut parts = PartWriter::new(&chain.archive, stem);
    let mut writer = DeltaWriter::new(&mut parts, Position::default(), Some(writer_id));
    let mut builder = PageBuilder::default();
    while let Some((first_page, pages)) =
        builder.build_window(chain, database, deltas, true).await?
    {
        let mut list = Vec::new();
        for (page, page_index) in pages.iter().zip(first_page..) {
            patch::encode_difference(page_index, None, page, &mut list);
        }
        writer.add_patches(&list).await?;
    }
    let delta = writer.finish(deltas[deltas.len() - 1].1.version.clone());
    parts.flush().await?;
    Ok(delta)
}
