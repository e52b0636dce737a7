//! The S3 forms of listings.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use percent_encoding::percent_encode;
use s3s::dto::*;
use s3s::{S3Result, s3_error};
use stripefold_protocol::Inode;

use crate::http::PATH_ESCAPES;
use crate::listing::{Item, ListRequest, Lister, MAX_PAGE_LENGTH, skip_unreachable};
use crate::multipart::list_uploads;
use crate::object_key::ObjectPath;
use crate::record::to_system_time;
use crate::s3::resolve_bucket;
use crate::tree::Tree;

pub fn get_modification_time(inode: &Inode) -> Option<Timestamp> {
    Some(to_system_time(inode.mtime).into())
}

pub fn limit_page_length(requested: Option<i32>) -> S3Result<usize> {
    let length = requested.map_or(Ok(MAX_PAGE_LENGTH), usize::try_from);
    Ok(length
        .map_err(|_| s3_error!(InvalidArgument, "the page length is negative"))?
        .min(MAX_PAGE_LENGTH))
}

/// XML cannot hold every character, so a client can ask for percent-encoded keys.
fn create_encoder(encoding: &Option<EncodingType>) -> impl Fn(String) -> String + Copy + use<> {
    let is_encoded = encoding.is_some();
    move |text| {
        if is_encoded { percent_encode(text.as_bytes(), PATH_ESCAPES).to_string() } else { text }
    }
}

pub async fn list_buckets(
    lister: &Lister,
    tree: &Tree,
    input: ListBucketsInput,
) -> S3Result<ListBucketsOutput> {
    let (root, mut buckets) = (tree.get_root().await?, Vec::new());
    let (prefix, mut next_marker) =
        (input.prefix.as_deref().unwrap_or_default(), Some(String::new()));
    while let Some(marker) = next_marker.filter(|_| !prefix.contains('/')) {
        let request = ListRequest {
            directory: root.clone(),
            prefix,
            delimiter: Some("/"),
            marker: &marker,
            max_count: MAX_PAGE_LENGTH,
        };
        let page = lister.list_page(tree, request).await?;
        for item in page.items {
            let Item::Prefix(key) = item else { continue };
            let name = key.trim_end_matches('/');
            if let Ok(path) = ObjectPath::from_key(name, "")
                && let Some(bucket) = skip_unreachable(tree.resolve_directory(&path.names).await)?
            {
                let creation_date = get_modification_time(&bucket.inode);
                buckets.push(Bucket {
                    name: Some(name.into()),
                    creation_date,
                    ..Default::default()
                });
            }
        }
        next_marker = page.next_marker;
    }
    buckets.sort_by(|left, right| left.name.cmp(&right.name));
    // A continuation token is the last name of the previous page.
    buckets.retain(|bucket| bucket.name > input.continuation_token);
    let max_count = match input.max_buckets {
        Some(..=0) => return Err(s3_error!(InvalidArgument, "max-buckets is not positive")),
        count => count.map_or(usize::MAX, |count| count as usize),
    };
    let continuation_token =
        buckets.get(max_count).and_then(|_| buckets[max_count - 1].name.clone());
    buckets.truncate(max_count);
    let (buckets, prefix) = (Some(buckets), input.prefix);
    Ok(ListBucketsOutput { buckets, continuation_token, prefix, ..Default::default() })
}

pub async fn list_objects(
    lister: &Lister,
    tree: &Tree,
    input: ListObjectsInput,
) -> S3Result<ListObjectsOutput> {
    let (prefix, marker) = (input.prefix.unwrap_or_default(), input.marker.unwrap_or_default());
    let request = ListRequest {
        directory: resolve_bucket(tree, &input.bucket).await?,
        prefix: &prefix,
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        marker: &marker,
        max_count: limit_page_length(input.max_keys)?,
    };
    let (max_count, page) = (request.max_count, lister.list_page(tree, request).await?);
    let (encode, mut objects, mut prefixes) =
        (create_encoder(&input.encoding_type), Vec::new(), Vec::new());
    for item in page.items {
        match item {
            Item::Prefix(prefix) => prefixes.push(CommonPrefix { prefix: Some(encode(prefix)) }),
            Item::File { key, inode, etag } => objects.push(Object {
                size: Some(if key.ends_with('/') { 0 } else { inode.size as i64 }),
                key: Some(encode(key)),
                last_modified: get_modification_time(&inode),
                e_tag: Some(ETag::Strong(etag)),
                owner: Some(Owner { id: Some(inode.uid.to_string()), ..Default::default() }),
                storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                ..Default::default()
            }),
        }
    }
    Ok(ListObjectsOutput {
        name: Some(input.bucket),
        prefix: Some(encode(prefix)),
        marker: Some(encode(marker)),
        delimiter: input.delimiter.map(encode),
        max_keys: Some(max_count as i32),
        is_truncated: Some(page.next_marker.is_some()),
        next_marker: page.next_marker.map(encode),
        contents: Some(objects),
        common_prefixes: Some(prefixes),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

/// A continuation token is an encoded marker of version 1.
pub async fn list_objects_v2(
    lister: &Lister,
    tree: &Tree,
    input: ListObjectsV2Input,
) -> S3Result<ListObjectsV2Output> {
    let ListObjectsV2Input {
        bucket,
        delimiter,
        encoding_type,
        max_keys,
        prefix,
        continuation_token,
        start_after,
        fetch_owner,
        ..
    } = input;
    let marker =
        match continuation_token.as_ref().filter(|token| !token.is_empty()) {
            Some(token) => {
                let marker = BASE64_URL_SAFE_NO_PAD
                    .decode(token)
                    .ok()
                    .and_then(|bytes| String::from_utf8(bytes).ok());
                Some(marker.ok_or_else(|| {
                    s3_error!(InvalidArgument, "the continuation token is invalid")
                })?)
            }
            None => start_after.clone(),
        };
    let input = ListObjectsInput {
        bucket,
        delimiter,
        encoding_type,
        max_keys,
        prefix,
        marker,
        ..Default::default()
    };
    let mut output = list_objects(lister, tree, input).await?;
    if fetch_owner != Some(true) {
        output.contents.iter_mut().flatten().for_each(|object| object.owner = None);
    }
    let encode_token = |marker: String| match output.encoding_type {
        Some(_) => BASE64_URL_SAFE_NO_PAD
            .encode(Vec::from_iter(percent_encoding::percent_decode_str(&marker))),
        None => BASE64_URL_SAFE_NO_PAD.encode(marker),
    };
    let key_count =
        output.contents.iter().flatten().count() + output.common_prefixes.iter().flatten().count();
    Ok(ListObjectsV2Output {
        name: output.name,
        prefix: output.prefix,
        delimiter: output.delimiter,
        max_keys: output.max_keys,
        key_count: Some(key_count as i32),
        is_truncated: output.is_truncated,
        continuation_token,
        next_continuation_token: output.next_marker.map(encode_token),
        start_after: start_after.map(create_encoder(&output.encoding_type)),
        contents: output.contents,
        common_prefixes: output.common_prefixes,
        encoding_type: output.encoding_type,
        ..Default::default()
    })
}

pub async fn list_multipart_uploads(
    tree: &Tree,
    input: ListMultipartUploadsInput,
) -> S3Result<ListMultipartUploadsOutput> {
    if input.delimiter.as_ref().is_some_and(|delimiter| !delimiter.is_empty()) {
        return Err(s3_error!(NotImplemented, "a listing of uploads takes no delimiter"));
    }
    resolve_bucket(tree, &input.bucket).await?;
    let (max_count, encode) =
        (limit_page_length(input.max_uploads)?, create_encoder(&input.encoding_type));
    let mut uploads = list_uploads(tree, &input.bucket).await?;
    let [prefix, key_marker] =
        [&input.prefix, &input.key_marker].map(|text| text.clone().unwrap_or_default());
    let id_marker = input.upload_id_marker.as_ref().filter(|marker| !marker.is_empty());
    uploads.retain(|(key, id, _)| {
        key.starts_with(&prefix)
            && (*key > key_marker
                || *key == key_marker && id_marker.is_some_and(|marker| id > marker))
    });
    let is_truncated = uploads.len() > max_count;
    let uploads = uploads.into_iter().take(max_count).map(|(key, id, directory)| MultipartUpload {
        key: Some(encode(key)),
        upload_id: Some(id),
        // The access time of a directory stays that of its creation.
        initiated: Some(to_system_time(directory.atime).into()),
        ..Default::default()
    });
    let uploads: Vec<_> = uploads.collect();
    Ok(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        prefix: input.prefix.map(encode),
        key_marker: input.key_marker.map(encode),
        upload_id_marker: input.upload_id_marker,
        max_uploads: Some(max_count as i32),
        is_truncated: Some(is_truncated),
        next_key_marker: uploads.last().and_then(|upload| upload.key.clone()),
        next_upload_id_marker: uploads.last().and_then(|upload| upload.upload_id.clone()),
        uploads: Some(uploads),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}
