//! Multipart uploads. Each is a staged directory with a file per part, so any gateway can continue it.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hyper::HeaderMap;
use s3s::S3ErrorCode;
use s3s::crypto::{Checksum, Md5};
use stripefold_protocol::{Inode, Name};

use crate::checksums::{CHECKSUM_HEADER_NAMES, Hasher, format_hex};
use crate::conditions::Conditions;
use crate::download::Object;
use crate::error::{Error, Result, allow_absent};
use crate::files::OpenFile;
use crate::object_key::ObjectPath;
use crate::record::{Digests, HeaderList, Record, UploadTarget};
use crate::staging::{PRIVATE_DIRECTORY_MODE, Staging, generate_staged_name};
use crate::tree::Tree;
use crate::upload::{FILE_MODE, Upload, check_upload, publish_file, seal_file};

const MAX_PART_NUMBER: i32 = 10_000;
const CONCURRENT_PART_COUNT: usize = 16;

pub struct MultipartUpload {
    staging: Staging,
    name: Name,
    pub directory: Arc<Inode>,
    record: Record,
}

pub struct Part {
    pub number: i32,
    pub inode: Arc<Inode>,
    pub record: Record,
}

fn build_absent_upload_error() -> Error {
    Error::new(S3ErrorCode::NoSuchUpload, "the upload has been completed, aborted or abandoned")
}

fn format_part_name(number: i32) -> Result<Name> {
    if !(1..=MAX_PART_NUMBER).contains(&number) {
        let message = format!("part number {number} is not from 1 to {MAX_PART_NUMBER}");
        return Err(Error::new(S3ErrorCode::InvalidArgument, message));
    }
    Ok(Name::new(number.to_string().as_bytes())?)
}

/// Returns the id of the upload.
pub async fn create_upload(
    tree: &Tree,
    target: UploadTarget,
    headers: &HeaderMap,
) -> Result<String> {
    let path = ObjectPath::from_key(&target.bucket, &target.key)?;
    check_upload(tree, &path, &Conditions::from_headers(headers, "")).await?;
    let record = Record { target: Some(target), ..Record::from_headers(headers)? };
    let (staging, id) = (Staging::find_or_create(tree).await?, generate_staged_name());
    let name = Name::new(id.as_bytes())?;
    let directory =
        staging.tree.create_directory(&staging.directory, &name, PRIVATE_DIRECTORY_MODE).await?;
    record.save(&staging.tree, &directory).await?;
    Ok(id)
}

async fn load_upload(staging: &Staging, name: &Name) -> Result<Option<(Arc<Inode>, Record)>> {
    let Some(directory) = staging.tree.find_child(&staging.directory, name).await? else {
        return Ok(None);
    };
    let record = allow_absent(Record::load(&staging.tree, &directory).await)?;
    Ok(record.map(|record| (directory, record)))
}

/// The key, id and directory of each upload of the user to `bucket`, ordered by key and id.
pub async fn list_uploads(tree: &Tree, bucket: &str) -> Result<Vec<(String, String, Arc<Inode>)>> {
    let Some(staging) = Staging::find(tree).await? else { return Ok(Vec::new()) };
    let mut uploads = Vec::new();
    for name in staging.list_names().await? {
        if let Some((directory, Record { target: Some(target), .. })) =
            load_upload(&staging, &name).await?
            && (target.bucket.as_str(), target.uid) == (bucket, tree.user.uid)
        {
            uploads.push((
                target.key,
                String::from_utf8_lossy(name.as_bytes()).into_owned(),
                directory,
            ));
        }
    }
    uploads.sort_by(|left, right| (&left.0, &left.1).cmp(&(&right.0, &right.1)));
    Ok(uploads)
}

impl MultipartUpload {
    /// Only the user who has created an upload can find it.
    pub async fn open(tree: &Tree, target: &UploadTarget, id: &str) -> Result<Self> {
        let is_valid = id.bytes().all(|byte| byte.is_ascii_hexdigit());
        if let Some(name) = Name::new(id.as_bytes()).ok().filter(|_| is_valid)
            && let Some(staging) = Staging::find(tree).await?
            && let Some((directory, record)) = load_upload(&staging, &name).await?
            && record.target.as_ref() == Some(target)
        {
            return Ok(Self { staging, name, directory, record });
        }
        Err(build_absent_upload_error())
    }

    /// `write_part` fills the empty file, and returns its digests.
    pub async fn put_part<F>(
        &self,
        number: i32,
        write_part: impl FnOnce(OpenFile) -> F,
    ) -> Result<Part>
    where
        F: Future<Output = Result<(OpenFile, Option<Digests>)>>,
    {
        let (tree, name) = (&self.staging.tree, format_part_name(number)?);
        let (mut file, digests) =
            write_part(tree.create_file(&self.directory, FILE_MODE).await?).await?;
        let record = seal_file(tree, &mut file, Record { digests, ..Record::default() }).await?;
        let conditions = Conditions::from_headers(&HeaderMap::new(), "");
        let result = publish_file(tree, &file, (&self.directory, &name), &conditions).await;
        allow_absent(result)?.ok_or_else(build_absent_upload_error)?;
        Ok(Part { number, inode: file.inode.clone(), record })
    }

    async fn load_part(&self, number: i32) -> Result<Part> {
        let tree = &self.staging.tree;
        let inode = tree.find_child(&self.directory, &format_part_name(number)?).await?;
        let inode = inode.ok_or_else(|| {
            Error::new(S3ErrorCode::InvalidPart, format!("part {number} is absent"))
        })?;
        Ok(Part { number, record: Record::load(tree, &inode).await?, inode })
    }

    async fn load_parts(&self, numbers: Vec<i32>) -> Result<Vec<Part>> {
        let parts = futures::stream::iter(numbers).map(|number| self.load_part(number));
        parts.buffered(CONCURRENT_PART_COUNT).try_collect().await
    }

    /// Returns the first `max_count` parts after number `marker`, and whether more follow.
    pub async fn list_parts(&self, marker: i32, max_count: usize) -> Result<(Vec<Part>, bool)> {
        let mut numbers = Vec::<i32>::new();
        let parse_number = |name: Name| str::from_utf8(name.as_bytes()).ok()?.parse::<i32>().ok();
        self.staging
            .tree
            .scan_directory(&self.directory, |entry| numbers.extend(parse_number(entry.name)))
            .await?;
        numbers.retain(|number| *number > marker);
        numbers.sort_unstable();
        let is_truncated = numbers.len() > max_count;
        numbers.truncate(max_count);
        Ok((self.load_parts(numbers).await?, is_truncated))
    }

    pub async fn remove(&self) -> Result<()> {
        self.staging.remove_entry(&self.name).await
    }

    /// `expected` has the number and the ETag of each part.
    async fn verify_parts(&self, expected: &[(i32, String)]) -> Result<Vec<Part>> {
        if expected.is_empty() || !expected.is_sorted_by(|left, right| left.0 < right.0) {
            let message = "the list of parts is empty or not in ascending order";
            return Err(Error::new(S3ErrorCode::InvalidPartOrder, message));
        }
        let parts = self.load_parts(expected.iter().map(|(number, _)| *number).collect()).await?;
        match parts.iter().zip(expected).find(|(part, (_, etag))| part.record.get_etag() != etag) {
            Some((part, _)) => Err(Error::new(
                S3ErrorCode::InvalidPart,
                format!("part {} has another ETag", part.number),
            )),
            None => Ok(parts),
        }
    }

    async fn join_parts(&self, parts: &[Part], file: &OpenFile) -> Result<()> {
        let mut offset = 0;
        for part in parts {
            let source = self.staging.tree.open_file(&part.inode).await?;
            file.copy_range(offset, &source, 0..part.inode.size).await?;
            offset += part.inode.size;
        }
        Ok(())
    }
}

/// S3's ETag of a multipart object: the digest of the parts' digests, and their count.
fn compute_multipart_etag(parts: &[(i32, String)]) -> String {
    let mut md5 = Md5::new();
    for (_, etag) in parts {
        md5.update(&hex_simd::decode_to_vec(etag).unwrap_or_else(|_| etag.as_bytes().to_vec()));
    }
    format!("{}-{}", format_hex(&md5.finalize()), parts.len())
}

/// Reads `file` if `headers` have a checksum of the whole object. A composite one covers only the
/// checksums of the parts, which their uploads have verified.
async fn verify_object_checksums(
    file: &OpenFile,
    size: u64,
    headers: &HeaderMap,
) -> Result<HeaderList> {
    let is_composite = headers.get("x-amz-checksum-type").is_some_and(|kind| kind == "COMPOSITE");
    let mut expected = HeaderMap::new();
    for name in CHECKSUM_HEADER_NAMES {
        if let Some(value) =
            headers.get(name).filter(|value| !is_composite && !value.as_bytes().contains(&b'-'))
        {
            expected.insert(name, value.clone());
        }
    }
    let (mut hasher, mut range) = (Hasher::new(&expected, false), 0..size);
    while !expected.is_empty() && !range.is_empty() {
        hasher.add_data(&file.read_chunk(&mut range).await?);
    }
    Ok(hasher.verify_checksums(&expected)?.1)
}

/// `expected` has the number and the ETag of each part. Returns the ETag of the object.
pub async fn complete_upload(
    tree: Tree,
    (target, id): (UploadTarget, String),
    expected: Vec<(i32, String)>,
    headers: HeaderMap,
) -> Result<String> {
    let (path, etag) =
        (ObjectPath::from_key(&target.bucket, &target.key)?, compute_multipart_etag(&expected));
    let publish_object = async {
        let multipart = MultipartUpload::open(&tree, &target, &id).await?;
        let parts = multipart.verify_parts(&expected).await?;
        let upload = Upload::begin(&tree, &path, &headers).await?;
        multipart.join_parts(&parts, &upload.file).await?;
        let size = parts.iter().map(|part| part.inode.size).sum();
        let checksums = verify_object_checksums(&upload.file, size, &headers).await?;
        let digests = Some(Digests { etag: etag.clone(), checksums });
        upload
            .publish(Record {
                digests,
                upload_id: Some(id.clone()),
                target: None,
                ..multipart.record.clone()
            })
            .await?;
        if let Err(error) = multipart.remove().await {
            tracing::warn!(?error, id, "cannot remove the parts of a completed upload");
        }
        Ok(())
    };
    let result: Result<()> = publish_object.await;
    // A client repeats a request whose response it has not received.
    let is_published = |object: Object| {
        object.record.upload_id.as_ref() == Some(&id) && object.record.get_etag() == etag
    };
    match result {
        Err(error) if !Object::open(&tree, &path).await.is_ok_and(is_published) => Err(error),
        _ => Ok(etag),
    }
}
