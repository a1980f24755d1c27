//! Decodes one column of a row group, page by page, without expanding its dictionary.
//!
//! Outside its Arrow reader, the library returns only the values of a dictionary-encoded page. So it
//! is given such a page as an `INT32` column with the dictionary 0, 1, 2, ..., and returns the indexes.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{
    ColumnReader, ColumnReaderImpl, get_column_reader, get_typed_column_reader,
};
use parquet::data_type::Int32Type;
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor, Type, TypePtr};

use super::column_type::ColumnType;
use super::values::ValueRequest;
use super::zeros::ZeroChecker;
use crate::field::{EncodedFields, FieldColumn};

pub struct PageDecoder {
    pages: Box<dyn PageReader>,
    descriptor: ColumnDescPtr,
    column_type: ColumnType,
    zeros: ZeroChecker,
    /// The entries followed by NULL, and the page that stands in for them.
    dictionary: Option<(Arc<EncodedFields>, Page)>,
    page: Option<OpenPage>,
    unread_row_count: usize,
}

enum OpenPage {
    Values(ColumnReader),
    Indexes(ColumnReaderImpl<Int32Type>, Arc<EncodedFields>),
}

/// Pages that have already been read and decompressed.
struct PageList(std::vec::IntoIter<Page>);

impl PageDecoder {
    pub fn new(
        pages: Box<dyn PageReader>,
        descriptor: ColumnDescPtr,
        column_type: ColumnType,
        zeros: ZeroChecker,
    ) -> Self {
        Self {
            pages,
            descriptor,
            column_type,
            zeros,
            dictionary: None,
            page: None,
            unread_row_count: 0,
        }
    }

    /// Advances to a page with unread rows, and returns their number.
    pub fn fill_page(&mut self) -> Result<usize> {
        while self.unread_row_count == 0 {
            match self.pages.get_next_page()?.ok_or_else(|| report_damage("a column ends early"))? {
                page if self.zeros.is_damaged(&page) => {
                    return Err(report_damage(&format!(
                        "column {} has a block of zero bytes, which may have replaced values in a \
                         crash; export the file again",
                        self.descriptor.path()
                    )));
                }
                Page::DictionaryPage { buf, num_values, .. } => {
                    self.set_dictionary(buf, num_values)?
                }
                page => {
                    self.unread_row_count = page.num_values() as usize;
                    self.page = Some(self.open_page(page)?);
                }
            }
        }
        Ok(self.unread_row_count)
    }

    /// Reads `row_count` rows, at most as many as [`Self::fill_page`] has returned.
    pub fn read_fields(&mut self, row_count: usize) -> Result<FieldColumn> {
        self.unread_row_count -= row_count;
        let request = ValueRequest { row_count, max_level: self.descriptor.max_def_level() };
        Ok(match self.page.as_mut().expect("fill_page has opened a page") {
            OpenPage::Values(reader) => {
                FieldColumn::Plain(request.read_fields(reader, &self.column_type)?)
            }
            OpenPage::Indexes(reader, entries) => {
                let null_index = entries.spans.len() as i32 - 1;
                let indexes =
                    request.map_values(reader, |index| *index.unwrap_or(&null_index) as u32)?;
                FieldColumn::Dictionary { entries: entries.clone(), indexes }
            }
        })
    }

    fn set_dictionary(&mut self, bytes: Bytes, entry_count: u32) -> Result<()> {
        if entry_count as usize > 8 * bytes.len() {
            return Err(report_damage("a dictionary has more entries than bits"));
        }
        let entry_page = Page::DataPage {
            buf: bytes,
            num_values: entry_count,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut reader = create_reader(self.descriptor.self_type_ptr(), 0, vec![entry_page]);
        let request = ValueRequest { row_count: entry_count as usize, max_level: 0 };
        let mut entries = request.read_fields(&mut reader, &self.column_type)?;
        entries.spans.push(0..0);
        let index_page = Page::DictionaryPage {
            buf: (0..entry_count).flat_map(u32::to_le_bytes).collect(),
            num_values: entry_count,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        self.dictionary = Some((entries.into(), index_page));
        Ok(())
    }

    fn open_page(&self, page: Page) -> Result<OpenPage> {
        let max_level = self.descriptor.max_def_level();
        if !matches!(page.encoding(), Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY) {
            return Ok(OpenPage::Values(create_reader(
                self.descriptor.self_type_ptr(),
                max_level,
                vec![page],
            )));
        }
        let (entries, index_page) =
            self.dictionary.clone().ok_or_else(|| report_damage("a dictionary is missing"))?;
        let index_type = Type::primitive_type_builder("index", PhysicalType::INT32).build()?;
        let reader = create_reader(index_type.into(), max_level, vec![index_page, page]);
        Ok(OpenPage::Indexes(get_typed_column_reader(reader), entries))
    }
}

impl Iterator for PageList {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.0.next().map(Ok)
    }
}

impl PageReader for PageList {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        Ok(self.0.next())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(self.0.as_slice().first().map(|page| PageMetadata {
            num_rows: None,
            num_levels: None,
            is_dict: page.is_dictionary_page(),
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

fn create_reader(value_type: TypePtr, max_level: i16, pages: Vec<Page>) -> ColumnReader {
    let descriptor = ColumnDescriptor::new(value_type, max_level, 0, "".into());
    get_column_reader(descriptor.into(), Box::new(PageList(pages.into_iter())))
}

fn report_damage(reason: &str) -> ParquetError {
    ParquetError::General(reason.to_owned())
}
